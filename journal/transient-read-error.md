# A read error of 1.6 s delayed settlement by up to 32 epochs

- **Found by** the simulation, with seed 69.
- **Symptom.** All nodes of a shard failed to read their history for 1.6 s. The shard went on, but reported no batch for another 9 s.
- **Cause.** A failed read turns its frame into a gap. No peer had a readable copy, and each node read such frames again only every 32 epochs.
- **Fix.** The retry has its own loop, every half epoch. Its pause is at least 32 times its duration, so a disk with many bad sectors is read no more often than before.
- **Test.** `a_batch_settles_in_time_after_a_transient_read_error_on_all_nodes`, which took 32.6 s before.
