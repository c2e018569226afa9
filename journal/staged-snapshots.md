# A large snapshot overwrote an intact state before it was verified

- **Found by** a model that reviewed the node's safety, by reading.
- **Symptom.** A lying source could destroy the state of a lagging node.
- **Cause.** Changes were staged in memory, and beyond 2^20 of them, or over a damaged state, they were written at once.
- **Fix.** Every snapshot is staged in an unnamed file, with a checksum for each record in memory. The limit and the direct path are gone.
- **Test.** `a_large_invalid_snapshot_changes_no_entry_even_of_a_damaged_state`, `a_damaged_record_does_not_reach_the_state`.
- **Cost.** The differences are written twice, and the second write no longer overlaps the download. An empty node needs space for two states. The time was not measured.
