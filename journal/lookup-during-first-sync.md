# A lookup said `unknown_payment` while a command was starting to pay

- Found by: a model that tested clients.
- Symptom: during the first sync of `payroll` or `send --all`, another process did not know the id, and the money then arrived.
- Cause: the call was recorded only after the plan or the quote. The HTTP API recorded it earlier, but only in memory.
- Fix: both commands and the API record the call in the database before anything else.
- Test: `other_process_gets_wait_before_the_first_sync_of_a_command`.
- Cost: one more database commit for each payment with a chosen id; not measured. `Wallet::begin_payment` is now asynchronous.
