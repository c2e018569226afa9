# A backup during a restore advanced to a block that the restore had undone

- **Found by** a model that tested the operator's tools, with a backup that ran between the root's record and a shard's. Restoring that increment refunded a
  payment that had once settled.
- **Cause.** The backup held a batch without its seal. The restored root's blocks were over 3 epochs later and did not decide it, which looked like an outage.
- **Fix.** No batch is overdue while its shard's stored tip has not accepted the root's last record. A running shard accepts that before the root resumes.
- **Tests.** `a_restored_root_does_not_admit_a_batch_that_the_restore_has_undone` and `a_restore_point_takes_an_overdue_batch_after_a_record_of_the_root`.
- **Cost.** If the root and a shard have both stopped, the undecided batches that were not overdue before the root's record wait for the shard's record or a seal.
