# The log grows while views advance without a finalization

- **Found by** a model that reviewed the node, by reading.
- **Symptom.** While blocks are notarized and none is finalized, each adds itself and its votes to the log.
- **Cause.** Only a finalization raises the log's floor (rule LOG-4).
- **Test.** `the_log_stops_growing_while_views_advance_without_a_finalization`, an expected failure.
- **Extent.** Blocks slow down to fewer than 2,000 in the first day, and all but the first 8 are empty. A node with a full disk stops signing and loses nothing.

## Why no limit is possible

This is an argument about simplex with today's blocks; nothing was built. At a limit, a node must either forget or stop voting.

- **Forgetting a block.** A finalization covers all ancestors, and each header commits to its parent's state. Any notarized block may
  therefore become final, or be final already on a faulty peer that has confirmed it to a client. All correct nodes reach the limit at
  the same block, so no copy would be left.
- **Forgetting a nullification.** A proposal is valid only with one for each view since its parent.
- **Stopping.** Let 3 nodes be down, and let a fourth time out in each view up to the limit. It has voted to end those views, so it may
  never vote to finalize them, and 6 votes are no quorum. Only a further view can finalize the branch. The chain would halt for good after
  a finite delay.

A node could wait in a view in which it has seen no vote to end it, and repeat its finalize vote. That would pass the test, which only
drops finalize votes, but not bound the case above, which is the one that a slow node causes.
