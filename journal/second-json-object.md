# `create` printed two objects

Found by a model that tested a full disk. `--json create` printed the mnemonic and then an error.

**Cause.** The mnemonic is shown before the commit, so that no wallet exists whose mnemonic nobody saw. Nothing kept a later error from
stdout.

**Fix.** A process prints at most one object. A later failure shows in the exit status and on stderr.

**Test.** `create_prints_one_object_whichever_sync_fails`.

**Cost.** None.
