# The payers of a late operator timed out instead of being refused

A known issue: with its only ingest process starved, an operator fell behind by half a second in each second, and each of its payers waited 3 epochs.

**Cause.** A serving process did not know that it was behind. The age of its blocks proves nothing, because a clock can be wrong or the ledger stalled.

**Fix.** The other operators already report how far their record tables are. Once all of the best 4 have been ahead for 2 epochs, a `SubmitAndFollow` stream that has
waited a quarter of an epoch for an event ends with `NotFound`. The transaction is forwarded first, and a new stream has the events that have arrived, so a wallet with only that gateway still pays.
If all operators are equally late nobody is refused, because a payer costs ingest nothing.

Fences took up to 0.75 cores from the same process. While most chains are late, they now get a third of their batches, so a fence of one of 64 busy shards then takes up to 0.8 s.

**Tests.** `a_serving_process_that_is_behind_the_other_operators_forwards_a_payment_and_refuses_to_follow_it`, and the last row of `busy_shards_share_250_batches_per_second_equally`.

On real processes with 15 member payments/s and simulated proofs, one ingest process was paused for 20 s. No payment failed with either build, because new payers avoid an old checkpoint. Outside
the pause's last 15 s, a payer's p99 was 3.05 s before and 1.95 s after, in one run each.

**Cost.** At a lag of 2 to 3 epochs, a payer shows its address to a second operator although it would have succeeded.
