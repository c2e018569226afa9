# After an equal failure, two copies both paid a payment without an id

- Found by: the model that fixed [the reuse of a failed payment's id](id-of-failed-payment.md), which caused it.
- Symptom: a `send` without `--id` failed. An equal one was killed while pending, another copy repeated it, and both settled.
- Cause: the first directory skipped the id that it had shown. The other copy took that id, so the two shared no lock.
- Fix: rule LOCK-9. Every copy starts after the last id of the series with a saved payment. A payment that skips that id also spends its
  first lock. The skipped id stays payable with its second lock.
- Rejected: a lock of the terms in place of the id's lock, which would not conflict with a repetition of the id by 0.2.0.
- Tests: `pending_payment_after_an_equal_failure_conflicts_with_its_repetition`,
  `payments_after_equal_failures_refuse_their_repetitions_and_keep_the_failed_ids`.
- Not covered: a payment from exactly 7 notes has no input for the lock, and conflicts only by its notes. A sweep before it would
  refuse `--all` for lack of its fee. Neither is a payment after 64 consecutive equal failures.
- Cost: that one payment has the shape of a sweep, and equal payments of one directory can wait for each other. A copy that scanned it
  with an earlier release does not know that the lock is spent, so its repetition of the skipped id fails, without a fee. About 130
  more indexed queries for each reading of a series; not measured.
