# A damaged increment was never noticed, and a restore from it ended all light wallets

A model that tested 0.4.0 flipped one bit. After the newest snapshot, the backup went on reporting an age of 2 s, while a restore would lose
everything since. Before it, `restore` succeeded, and no light wallet synced again and no wallet could be restored.

**Cause.** No increment was read until a snapshot was due, and nothing could repair one. The guide took a gap in the history for a loss to the audit only.

**Fix.** `backup` checks all checksums, and writes a damaged increment again with blocks from the gateways, or from another backup with `--from`.
The intact neighbours give the heights and digests. Damage that stays sets the age and the exit status. `restore` refuses a gap. Going back to the
increment before the damage was rejected, because the backup would not be current until it had downloaded everything since. Parity was rejected,
because it needs a new format and does not help with a lost file.

`backup verify` also called an intact backup damaged when its own work directory was full. That is now an error of the command.

**Tests.** `crates/backup/tests/backup/repair.rs` and `a_backup_of_version_6_verifies_restores_and_continues`. The full work directory has none.

**Cost.** Two threads that each read for a twentieth of the time. A `backup` without `--follow` reads all increments once.
