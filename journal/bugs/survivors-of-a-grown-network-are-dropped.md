# `backup --from` dropped intact blocks of surviving disks

A model that tested the operator's commands added a shard after the last increment, and ran the guide's `backup --from`. It called the blocks damaged, and left
every restore point before the growth. The model that fixed it found the second case by reading, and the tester the third.

| Cause | Fix | Test |
|---|---|---|
| A directory was opened once, with the chains of the given network file | It is opened again whenever a block records a configuration, and the command waits for the tips since then | `commands_with_an_older_network_file_include_an_added_shard` |
| A new process knew only each chain's restore point and tip. If survivors were added in two runs, a tip that cited a lost block held all chains at their old restore points, with exit status 0 | `--from` reads the stored blocks after the restore points again | `survivors_that_are_added_in_two_runs_give_the_restore_points_of_one_run` |
| If the root's restore point preceded a stored configuration, `restore` refused a network file with it and one without it | A reader omits the chains of a configuration that the restore undoes | `a_network_file_without_an_undone_configuration_restores_a_backup_with_its_chains` |

**Cost.** A wrong `--from` directory is reported after the others are stored, instead of before.
