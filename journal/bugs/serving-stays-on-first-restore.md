# A serving process stayed on the branch of an earlier restore

A model that tested backups restored a network twice, and left a diskless serving process running. It stayed `stalled`.

**Cause.** Both restores used the same first view (RESTART-4), and the process compared only views. It ignored the new branch until that had a higher view, and would then have appended it to the old one.

**Fix.** It also decodes an update with a later timestamp, and compares branches as a backup and an audit do.

**Test.** `a_second_restore_stops_a_serving_process_on_the_branch_of_the_first`.
