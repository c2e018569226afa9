# A backup beside an old log was corrupt

Found by a model that tested the clients. `backup` succeeded in a directory that had the `wallet.sqlite-wal` of a deleted database, and
the copy did not open.

**Cause.** SQLite applied that log to the new file.

**Fix.** The backup is refused, and the error names the log.

**Test.** `a_backup_beside_the_log_of_another_database_is_refused`.

**Cost.** Such a directory must be cleared first.
