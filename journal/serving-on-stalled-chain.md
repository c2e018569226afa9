# A node whose clock was behind served on a stalled chain

- Found by: the simulation, with seeds 893 and 990.
- Symptom: a node that booted 15 s behind answered `/serving` with 200 while its chain was stalled.
- Cause: progress was judged only by comparing a block's timestamp with the node's clock.
- Fix: a node reports `consensus_stalled` unless its own consensus has finalized a block within 5 epochs. A first fix also counted the start
  of consensus, and seeds 893, 990 and 1053 still failed. Now neither that nor a finalization from the log counts.
- Test: `a_node_whose_clock_is_behind_does_not_serve_on_a_stalled_chain`.
- Cost: a node serves only from the first block after its start.
- Still open: `shardnote status` and a gateway whose own clock is behind make the same comparison.
