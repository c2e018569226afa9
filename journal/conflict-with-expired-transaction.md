# A node reported a final conflict with an expired transaction

- **Found by** the simulation, with seed 39.
- **Symptom.** Funding never finished, before any fault.
- **Cause.** A shard's first mint expired the funding transaction. The client saw that block on one node, and sent a new transaction with the same nonce. Four nodes that were 10 ms behind still pooled the old one, and answered `Conflict`. That code is final, so the client took the nonce for used, and its next nonce could never execute. A wallet that pays again after an expiry can get the same answer.
- **Wrong guess.** The generator seemed to lack a retry after an expiry. It has one.
- **Fix.** A conflict in the pool is final only once the pool has processed the block of the new transaction's anchor. Until then the answer is `UnknownAnchor`, which clients retry.
- **Test.** `a_node_that_is_behind_reports_no_final_conflict_with_an_expired_transaction`.
