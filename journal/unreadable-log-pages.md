# Two unreadable sectors in the log kept a node down

- **Found by** a model that tested storage and recovery.
- **Symptom.** The node restarted twice a second, never answered `/health`, and never overwrote the sectors.
- **Cause.** The second failed read of a file was an error, because the last record could otherwise look torn, and the process retried that without a limit.
- **Fix.** The node starts with a lost log and rejoins by rule LOG-6. It writes nothing to the files until then, reads them again in every epoch, and restarts with its votes if that succeeds, so a transient error on a whole committee loses nothing. The first write empties both files: an unread page may have a higher sequence number than the new records.
- **Tests.** `a_node_with_two_unreadable_pages_in_its_log_rejoins`, `transient_read_errors_in_every_log_lose_no_vote`, `pages_that_become_readable_after_a_rejoin_do_not_replace_its_votes`.
- **Cost.** None measured.
