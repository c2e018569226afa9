# `backup --from` read nothing of a backup whose newest increment was unreadable

- **Found by** a model that read the code. `recovery propose --backup` had the same fault.
- **Cause.** A source was opened only at its newest increment.
- **Fix.** It is opened at the newest readable one, and then claims no height. So `backup` keeps its blocks and exits with 1, and a recovery lists it as `damaged`.
- **The same kind,** which a model found on real files: one damaged block failed a whole download of 128 heights, so the intact blocks before it were lost too. A
  directory's download is now halved until it succeeds.
- **Tests.** `a_backup_takes_the_blocks_of_another_whose_newest_increment_is_unreadable` and `a_damaged_directory_supplies_every_block_before_the_damage`.
