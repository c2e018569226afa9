# A snapshot dropped the only copies of saved blocks

- **Found by** a model that reviewed the [first fix](blocks-dropped-after-a-snapshot.md), by reading.
- **Symptom.** After a power loss only one log had some saved blocks. Its node took a snapshot far above them, and no history became complete again.
- **Cause.** The log's floor rose to the snapshot. Only logged blocks that linked to the snapshot's block were copied to the history first.
- **Fix.** The batch that precedes each rise of the floor stores every logged block whose height the history lacks, by digest. The log does not tell which of them are final, so the backfill takes one only as the parent of a block of the history. They are deleted once the history is complete.
- **Test.** `a_snapshot_does_not_drop_the_logged_blocks_that_no_history_has`.
- **Cost.** While the history has a gap, each sync of the store decodes the log's blocks. Not measured.
