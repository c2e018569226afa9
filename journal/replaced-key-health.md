# A node with a replaced key did not name the cause

- **Found by** a model that reviewed the fix of key changes.
- **Symptom.** Its health said only `catching_up`, for good.
- **Cause.** The obstacle was only logged.
- **Fix.** The health has the critical problem `key_change`, with the action to take.
- **Test.** `a_node_whose_key_is_replaced_names_that_in_its_health`.
- **Cost.** None.
