# An unreadable file of 0.1.0 stopped every start

- **Found by** the model that fixed [unreadable log pages](unreadable-log-pages.md), by reading.
- **Symptom.** With `EIO` in the vote mark, the vote journal or the block cache of 0.1.0, the node exited at each start. With unreadable pages in the log, it restarted without end.
- **Cause.** The migration had no rule for disk errors.
- **Fix.** The node retries for a minute and deletes nothing. After that the file counts as damaged, so the node fetches the blocks or rejoins by rule LOG-6. An unreadable log is treated as at any other start.
- **Test.** `an_unreadable_file_delays_the_migration_and_then_counts_as_damaged`, `migrates_the_votes_and_blocks_of_each_release`.
- **Cost.** None.
