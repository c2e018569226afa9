# The load generator lost a payer at each failure

Found by a model that tested 0.4.0. Member payments failed until the end of a run, long after an outage. The log had 3 failures of each
step, and no figure counted the waits that missed a settled payment. A mean over all shards suggested that healthy ones cost 5 times
the bytes.

**Cause.** A payer returned to its pool only after a success.

**Fix.** A payer returns at once if it has stored no payment, and otherwise when that has ended. The report counts failures by step,
cause and window, counts the missed payments, and has percentiles of the bytes for each window and shard.

**Test.** `reports_failures_by_cause_and_window_and_bytes_by_shard` and `finds_the_cause_below_a_context` cover the report. The return
of payers was checked only on a devnet, with 30 s without the root.

**Cost.** A payer whose step has failed keeps following its payment, as a member would.
