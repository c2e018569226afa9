# Waits lost records in a tick with several tables

- Found by: a model that added a root's backlog to `measure_wait_cost`. The bug is also in 0.4.0.
- Symptom: at 180,000 outputs/s, 37 of about 125 verifying wallets were never paid, and no stream failed. It needs more than 24,576 outputs in one tick,
  which is 61,000 outputs/s, or any long backlog of the root. The payment showed only at the next sync.
- Cause: a tick was cut into tables at its end. An update with a checkpoint inside the open tick already held the roots of its subtrees, of up to
  64 leaves. A record has siblings only within its own table, so the wallet could not connect one below a subtree that a later cut divided, and dropped it.
- Fix: the seal that overflows a table builds it. The next cut is then never before the newest leaf.
- Test: `checkpoint_within_a_tick_of_two_tables_loses_no_record`, which found 4 of 8 records before.
- Cost: above 61,000 outputs/s, a wallet that is on time gets an update for each table instead of each tick.
