# Two copies paid two files without an id from different notes

- Found by: the model that fixed [the race for one note](payroll-concurrent-files.md).
- Symptom: two copies ran two versions of a file without `--id` at once, and a worker got both wages.
- Cause: the derived ids differ, so the payouts shared no lock. Also, a payout that lost its inputs during its proof was planned again
  without the comparison with other payrolls.
- Fix: rule LOCK-10. Such a payroll first registers with a split that spends a lock of the whole wallet. A later one is refused until
  the history has all workers of the earlier one. A payout is skipped once another payroll has a new wage.
- Rejected: that lock in place of the id's first. It would not conflict with the same file on 0.2.0.
- Test: `files_without_an_id_that_spend_other_notes_pay_a_worker_once`, `files_without_an_id_on_two_devices_pay_a_worker_once`.
- Cost: a scan wallet's payroll without `--id` takes one more fee, proof and block; speed was not measured. After an unfinished one,
  every other file needs an `--id`. A copy on 0.2.0 registers nothing.
