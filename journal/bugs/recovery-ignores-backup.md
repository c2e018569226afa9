# `recovery --backup` ignored the blocks of a backup

A model's review of 0.4.0 found that the option read only a data directory's `history/`, although the guide says that a backup's blocks are kept.

**Fix.** It also reads increments, up to each chain's tip and not only to its restore point. A block that it cannot read makes the source `damaged`.

**Tests.** `serves_the_blocks_after_the_restore_point_to_a_recovery` and `a_backup_of_version_6_verifies_restores_and_continues`.

**Cost.** None.
