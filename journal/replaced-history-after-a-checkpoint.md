# A checkpoint could hide a replaced history

- **Found by** a model that reviewed the gateway.
- **Symptom.** By reading: a gateway over 256 blocks behind continued from another history's head without `archive_conflict`.
- **Cause.** The first node that proved a block at the archive's height decided, and silence counted as agreement. With
  `keep_whole_blocks`, a pruned block counted as silence.
- **Fix.** A checkpoint needs 4 nodes that prove the archive's newest block, whole or pruned. Until then the gateway follows block by block.
- **Test.** `a_replaced_history_is_reported_although_only_a_faulty_node_answers_at_first`.
- **Cost.** A gateway catches up more slowly while fewer than 4 nodes hold its newest block, and not at all if nobody holds the next one.
