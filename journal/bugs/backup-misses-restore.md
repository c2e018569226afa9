# The backup and the audit did not notice a restore

A model that tested 0.4.0 restored a network from an earlier increment. `backup` then stored nothing and exited with 0, and a second restore
lost a settled payment. After a second restore from one increment, the backup never continued, and the audit reported a false violation.

**Cause.** Both learned a record only from a block above their own tip, and recognized an abandoned block only by its view. Two restores can use
the same views.

**Fix.** Rule RESTART-4: both verify a source's tip whenever it does not extend their own, and identify a branch by its record's digest
([../restored-branches.md](../restored-branches.md)). The backup writes an increment as soon as it has gone back, so that the abandoned one is no longer
the default of a restore. A chain counts as current only if a source's verified tip is stored.

**Tests.** `crates/backup/tests/backup/branches.rs`, `resumes_after_each_of_several_restores_beside_a_source_with_the_abandoned_branch`,
`a_follower_restarts_after_a_restore_whose_branch_is_shorter` and `a_backup_of_version_6_verifies_restores_and_continues`.

**Cost.** One block for each source that has nothing new. No format changes.
