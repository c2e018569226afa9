# The follower archived a zone block that was pruned too early

- **Found by** a model that reviewed the gateway.
- **Symptom.** By reading: one faulty node could stream an old zone block without the outputs that a stopped shard still needed.
- **Cause.** The follower checked rule PRUNE-2 by its clock alone. Only the backfill checked that the shard had minted since.
- **Fix.** Both call `History::check_outputs`, the follower with the newest certified head.
- **Test.** `archives_no_streamed_zone_block_that_is_pruned_before_its_outputs_may_go`.
- **Cost.** A new gateway takes a zone's pruned batches only once one node of that zone has shown its head.
- **Still open.** The restarted nodes of a stopped zone serve no head, so `takes_the_pruned_blocks_of_a_stopped_zone` is expected to
  fail. A fix would take the newest certified header from their histories or from another gateway; it was not tried.
