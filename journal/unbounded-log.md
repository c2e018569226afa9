# The log grew while views advanced without a finalization

- **Found by** a model that reviewed the node, by reading.
- **Symptom.** While blocks were notarized and none was finalized, each added itself and its votes to the log, and so did each idle view.
- **Cause.** Only a finalization raises the log's floor (rule LOG-4).
- **Fix.** Two causes keep a notarized block from its finalization. A slow node that the quorum needs voted to nullify each view; it no longer does ([rule TIME-5](slow-voter.md)). Or the finalize votes are lost: after 32 such blocks, a node now stays in its view and repeats its finalize vote (rule LOG-7).
- **Test.** `the_log_stops_growing_while_views_advance_without_a_finalization`, which also checks that the chain resumes.

## Why the limit is not absolute

At an absolute limit, a node must either forget or stop voting.

- **Forgetting a block.** A finalization covers all ancestors, so any notarized block may become final, or be final already on a faulty peer.
- **Forgetting a nullification.** A proposal is valid only with one for each view since its parent.
- **Stopping.** A member that has voted to end a view may never vote to finalize it. If the quorum needs that member, only a further view
  can finalize the branch, so the chain would halt for good.

So any member's timeout notice ends the wait, and a Byzantine member can send one. The log then grows only while the network also loses
the finalize votes of correct members and delivers their other votes. Blocks slow down to fewer than 2,000 in the first day of that.
