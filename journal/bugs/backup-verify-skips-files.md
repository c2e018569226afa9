# `backup verify` passed with a damaged or missing snapshot

A model that tested 0.4.0 overwrote the older snapshot, or deleted all of them, and `verify` called the backup intact.

**Cause.** It read only what a restore needs first, and nothing listed the snapshots.

**Fix.** It reads every increment and snapshot, and checks that each increment continues its predecessor. `snapshots.index` lists the snapshots. A list
in each manifest was rejected, because snapshots are written after the increment that they belong to.

**Tests.** `each_damaged_or_missing_file_is_a_problem` and `an_increment_of_another_branch_is_a_problem`.

**Cost.** One new file. A backup of 0.4.0 gets it when it is continued, and until then a missing snapshot is not noticed.
