# A damaged snapshot made `backup verify --increment` reject every later increment

A model that tested the changes after 0.4.0 damaged the older snapshot. `verify --increment` then accepted only the increments before it, although
the newest one restored. The guide says to restore the newest accepted increment, which would have undone 1 to 2 days of payments.

**Cause.** The verification of one increment read the snapshot index and every snapshot up to the restore point. Its rehearsal also reported a
damaged snapshot that it had skipped.

**Fix.** A restore needs no snapshot, because it falls back to the older one or to the genesis. Only `verify` without `--increment` reports
snapshots and their index, and the guide names `--increment`.

**Test.** `only_a_required_file_fails_the_verification_of_one_increment`.

**Cost.** `verify --increment` does not mention a damaged snapshot.
