# After a restart, a wait missed a payment in a partly minted tick

- Found by: a model that read the backfill of record tables.
- Symptom: a shard stalls after it has minted the first seal of a tick, and the serving processes restart over 8 seals later. A wait got no record
  of a payment in that seal until the shard minted again.
- Cause: only a tail table can show such a payment (RECORD-9). The backfill built the seals' tables, but not the receipt leaves of the tail tables.
- Fix: each step of the backfill keeps the last leaves of every shard whose minted seal is in that step. A peer also starts the backfill for a tail table of the
  receipt tree. Adding the leaves to the window of the newest ones would not suffice, because that holds only 6.5 s at the peak.
- Test: `wait_reads_a_partly_minted_tick_from_before_a_restart_of_all_operators`, which got no record in 30 s without the fix.
- Cost: the batches of at most one table for each stalled shard, until its next mint. Shards that have stalled at one seal share them.
