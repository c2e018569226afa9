# `status` said that payments work while no light wallet could sync

A model cut the sync processes of 2 operators off from their ingest. Every light sync failed, while `status` and the serving processes reported no problem.

**Cause.** A serving process inherited only 4 problems, each only if all sync processes had it. One without blocks has `stalled`, and its tables are not behind its own root.

**Fix.** It reports `no_tables` unless one sync process has neither late tables nor a critical problem. A problem that it has itself does not count, because then the ledger is the cause.

**Test.** The rows with `s` of `inherits_only_the_problems_of_all_answering_copies`.
