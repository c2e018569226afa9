# One expired shield blocked `collect-fees` for good

A model that tested the operator's commands stopped a shard for 120 epochs while a collection's shield was pending. Once another fee had arrived, every
later run in that directory failed with "the payment id is already used".

**Cause.** A failed transaction kept its number, and the next run used that id with a greater amount. The wallet refuses other terms for an id. A failed
send and another `--to` did the same.

**Fix.** A failed shield is repeated with its amount, and a second shield takes the remainder. Only an attempt whose terms cannot be repeated gives up its
number. Always taking the next number was rejected: another copy does not know of the failure, so two concurrent runs would use two ids for the same
fees, and take the difference from the treasury's other money.

**Test.** `a_failed_id_is_used_again_only_with_its_terms`. It covers the choice of ids; the tester's script covered the command.

**Cost.** One more fee in the run after a failed shield.
