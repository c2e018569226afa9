# A restore refunded a settled payment from before the restore point

A model that tested 0.4.0 restored an increment that had a payment's block and lacked its seal. The payment had been settled, and was refunded.

**Cause.** The restored root decides such a batch again, long after the refund timeout (MASK-2).

The first fix admitted a batch without a seal after 3 epochs on the recorder's clock. A model that tested it kept `--follow` running after the loss,
and the payment was refunded again.

**Fix.** A restore point has no batch that the root's restore point has not decided, unless certified blocks show that the network has run for 3 epochs
without deciding it. `backup verify` lists those blocks. [../restored-branches.md](../restored-branches.md) has the options.

**Tests.** `a_restore_point_has_no_batch_whose_seal_the_backup_lacks`, `a_restore_point_has_no_batch_whose_late_seal_the_backup_lacks`,
`a_restore_point_takes_no_overdue_batch_if_a_block_cites_a_lost_seal` and `later_blocks_of_a_survivor_do_not_admit_a_batch_whose_seal_is_lost`.
The first one had modelled a stopped root by the clock alone, which is the input of
the second. Its other shard now makes an empty block, as a real one does.

**Open.** `a_restore_point_has_no_batch_that_settles_after_an_outage`. That journal entry shows why neither a cut nor a rule for the
restored root prevents it and also keeps the other promises.

**Cost.** A busy shard's restore point is older by the time to a seal, about one epoch.
