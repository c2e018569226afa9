# The backup's network file lacked key changes, or kept the backup from continuing

A model that tested 0.4.0 replaced a key while the backup ran, and could not restore with the backup's `network.toml`. It also could not continue a
copy without `backup.lock`, a backup with a damaged abandoned manifest, or one whose configuration a restore had undone. A model's review found that an
unreadable file was replaced by an older one, and that a panic ended the snapshots unnoticed.

**Cause.** The command saved the file that it was given, after the increment. It recognized a backup by its lock, and needed the newest manifest
before it could learn of a record.

**Fix.** The recorder saves the configurations that the root's stored tip has recorded, and the stored key changes, before each increment that changes
them. `verify` reports a file that lacks a key change. A backup is recognized by its increments, and continues from the newest readable one on the
current branch. Only a missing file counts as absent, and a panic counts as a failed snapshot.

**Tests.** `the_network_file_gets_each_key_change_with_the_endpoint_of_its_seat`, `a_damaged_network_file_is_not_replaced`,
`continues_before_a_damaged_manifest_of_the_abandoned_blocks` and `continues_without_a_configuration_that_a_restore_has_undone`. The panic has none.

**Cost.** None.
