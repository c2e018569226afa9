# A restored backup was merged with an old log

Found by a model that tested clients. After `serve` was killed, `cp backup/* wallet/` gave a balance of 0.00 for 4.00, with `stale:
false`.

**Cause.** SQLite applies any write-ahead log beside a database. The killed process's log replaced pages of the backup.

**Fix.** Each commit that changes a row increments a counter in the database's header, so a log's first frame names the state that it
continues. Opening compares that with the database file alone, and refuses a log that cannot continue it. Both files stay unchanged. A
rollback journal has the same fault after a kill within a commit, and an empty log in each backup would not cover a copy of the one
file. A log that 0.2.0 left has no counter, and neither does one whose first transaction exceeded SQLite's page cache; those are still
applied.

A model that tested this fix found that the first log after an upgrade continued every backup of 0.2.0. Opening now moves the counter
from 0 to a random origin first (`the_first_log_after_an_upgrade_is_not_applied_to_an_earlier_backup`).

**Correction in 0.4.0.** A log need not start with the header page, so the check now reads the counters of all committed header pages,
and requires the database's counter to be one of them or their predecessor. That closes the case of a large first transaction
(`a_log_that_starts_with_a_large_transaction_is_applied_only_to_its_own_database`). A restore command in place of the counter was
rejected: people put backups back with `cp`, and would get a wrong balance again.

**Test.** `the_log_of_a_killed_process_is_applied_only_to_its_own_database` failed first.

**Cost.** One more page for each commit; not measured.
