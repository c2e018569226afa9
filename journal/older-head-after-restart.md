# A restarted node answered from before saved blocks

- **Found by** a model that reviewed the node's safety, by reading.
- **Symptom.** After a power loss `GetHead` returned a lower height than before. A node without a finalize vote for the last blocks also reported that it served.
- **Cause.** A node waited only for the view of its own last finalize vote, and `GetHead` did not wait at all.
- **Fix.** It also waits for the last views that 6 peers report after its start. With the node itself they share an honest member with the signers of any certificate. It takes the 6 lowest reports, so 3 peers cannot inflate the bound.
- **Test.** `no_node_answers_from_an_older_head_after_a_power_loss`.
- **Cost.** A restarted node can wait for one more block before it answers clients. It votes as early as before.
- **Regression.** A model that tested the fix found that gateways then never got the last blocks of a halted root, so wallets of healthy shards failed. A first repair let `GetHead` answer after 10 epochs, which brought the older head back on a stopped chain or a node that was cut off. Now gateways read the nodes' histories without a head, and `GetHead` has no exception. Tests: `restarted_nodes_of_a_stopped_chain_serve_their_blocks_but_no_head`, `takes_the_last_blocks_of_a_stopped_chain_from_a_node_that_does_not_vote`.
- **Its cost.** A gateway sends two more requests in each epoch for a chain that has streamed no block for 2 epochs. A new gateway gets no checkpoint from such nodes, and reads that chain from height 1.
