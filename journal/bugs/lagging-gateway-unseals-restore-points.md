# A backup of a lagging gateway restored batches without their seals

- **Found by** a model that tested the operator's tools. The backup's gateway ran for 11 to 20% of the time. In 3 of 5 runs, restore points had unsealed
  batches although no chain was late, and a restore refunded settled payments.
- **Cause.** A restore point needed a certificate of its own in the chain's frames. A lagging gateway downloads long segments, each with one certificate.
  No recent cut of decided batches consisted of such blocks, so the recorder fell back to the newest consistent cut.
- **Fix.** A parent's block holds the certificate of each block that it reports, and a seal decides exactly such blocks. So each reported block can be a restore
  point, and `restore` takes its certificate from the parent. The files are unchanged, but 0.4.0 cannot restore such an increment.
- **Rejected.** Deleting the fallback alone. The restore points of a busy shard would then stand still for as long as the gateway lags.
- **Test.** `a_source_with_few_certificates_puts_no_unsealed_batch_in_a_restore_point`.
- **Cost.** The restore of a shard or zone can need the parent's newest blocks.
- **What remains.** The fallback still applies if every seal of 3 epochs cites a block through a descendant with an undecided batch. It keeps the bound of 10 s.
