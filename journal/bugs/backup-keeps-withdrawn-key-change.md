# The backup kept a key change that was withdrawn

A model that tested the fix of [backup-network-file.md](backup-network-file.md) ran `backup` with a network file whose key change no node ever used.
`restore` with the backup's `network.toml` then refused the seat's real key, and `backup verify` rejected the nodes' file.

**Cause.** The recorder stored every change that its tracker knew, which includes those of the given file, and it never shortens the stored list.

**Fix.** It stores only the changes that no other can displace: those that a verified certificate has named, and legacy ones.

**Test.** `the_network_file_drops_a_withdrawn_key_change`.

**Cost.** A change that is not in effect yet must come from the operators' own file after a restore, as the guide already says. A change that
release 0.4.0 has stored before its withdrawal stays until certificates name as many other changes.
