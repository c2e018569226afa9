# A restore refunded a settled payment from before the restore point

A model that tested 0.4.0 restored an increment that had a payment's block and lacked its seal. The payment had been settled, and was refunded.

**Cause.** The restored root decides such a batch again, long after the refund timeout (MASK-2).

**Fix.** A restore point has no batch that the root's restore point has not decided. If the root or the zone is down, it takes a batch after 3 epochs
without a seal, and `backup verify` lists those blocks. [../restored-branches.md](../restored-branches.md) has the options.

**Test.** `a_restore_point_has_no_batch_whose_seal_the_backup_lacks`.

**Cost.** A busy shard's restore point is older by the time to a seal, about one epoch.
