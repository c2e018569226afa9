# `serve` exited after a database lock of 60 s

- Found by: a model that read the wallet.
- Symptom: another process that was paused within a write ended `serve` and `watch`.
- Cause: the timeout of the lock was an error of the database like any other.
- Fix: the poller prints a warning and tries again. Requests still fail with `database` meanwhile.
- Test: `polling_outlasts_a_locked_database_but_not_a_full_disk`, `a_write_reports_the_lock_of_another_process`.
- Cost: none.
