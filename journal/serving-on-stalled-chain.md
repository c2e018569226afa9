# A node whose clock was behind served on a stalled chain

- Found by: the simulation, with seeds 893 and 990.
- Symptom: a node that booted 15 s behind answered `/serving` with 200 while its chain was stalled.
- Cause: progress was judged only by comparing a block's timestamp with the node's clock.
- Fix: a node reports `consensus_stalled` unless its own consensus has started or finalized a block within 5 epochs.
- Test: `a_node_whose_clock_is_behind_does_not_serve_on_a_stalled_chain`.
- Cost: none.
- Still open: such a node can serve for 5 epochs after its start. `shardnote status` and a gateway whose own clock is behind make the same comparison.
