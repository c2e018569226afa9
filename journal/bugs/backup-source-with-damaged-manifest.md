# `backup --from` read nothing of a backup whose newest increment was unreadable

- **Found by** a model that read the code. `recovery propose --backup` had the same fault.
- **Cause.** A source was opened only at its newest increment.
- **Fix.** It is opened at the newest readable one, and then claims no height. So `backup` keeps its blocks and exits with 1, and a recovery lists it as `damaged`.
- **Test.** `a_backup_takes_the_blocks_of_another_whose_newest_increment_is_unreadable`.
