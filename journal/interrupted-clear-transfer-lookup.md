# The lookup of an interrupted clear transfer reported another copy's

- Found by: a model that tested the fix of equal clear transfers.
- Symptom: two copies built the same clear transfer, and the losing command was interrupted. Its `payment --id` said `paid`.
- Cause: only a paying call compared the block's signature with its own, and it did not store the result.
- Fix: lookups compare it too, and answer `unknown` until they can. The directory stores which transfers it has not made, and which
  transfer its call made instead, so the first printed id reports the retry.
- Test: `lookup_of_interrupted_equal_clear_transfer_is_not_paid`, `first_id_of_a_retried_clear_transfer_reports_the_retry`.
- Cost: the first lookup of an interrupted clear transfer downloads one segment. Pruning removes signatures after about 2 days; a
  transfer that is first looked up later counts as the directory's own.
