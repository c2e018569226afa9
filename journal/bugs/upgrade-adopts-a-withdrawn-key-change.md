# The upgrade wrote a withdrawn key change into a backup's network file

A model that tested the upgrade let a backup of 0.4.0 see a key change, withdrew it, and continued the backup. `verify` then called the nodes' file damaged, and
`restore` refused the seat's real key.

**Cause.** 0.4.0 stored every change of its network file in the manifests, and later builds took each stored change to be in effect.

**Fix.** The network file and `verify` count only the changes that the certificate of a chain's stored tip names, and legacy ones. Manifests keep the
others until a different change takes their position, because an older certificate may need them.

**Test.** `the_network_file_drops_a_stored_key_change_that_no_certificate_names`.

**Cost.** One more read of the tip of each chain with a key change, at a start and in `verify`. If that file is damaged, all stored changes count until
the next start after its repair.
