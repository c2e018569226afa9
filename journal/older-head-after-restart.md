# A restarted node answered from before saved blocks

- **Found by** a model that reviewed the node's safety, by reading.
- **Symptom.** After a power loss `GetHead` returned a lower height than before. A node without a finalize vote for the last blocks also reported that it served.
- **Cause.** A node waited only for the view of its own last finalize vote, and `GetHead` did not wait at all.
- **Fix.** It also waits for the last views that 6 peers report after its start. With the node itself they share an honest member with the signers of any certificate. It takes the 6 lowest reports, so 3 peers cannot inflate the bound.
- **Test.** `no_node_answers_from_an_older_head_after_a_power_loss`.
- **Cost.** A restarted node can wait for one more block before it answers clients. It votes as early as before.
- **Regression.** A model that tested the fix found that gateways then never got the last blocks of a halted root, so wallets of healthy shards failed. `GetHead` now also answers after 10 epochs if no peer has proved a later block. That head can be below blocks that only logs hold. Test: `restarted_nodes_of_a_stopped_chain_serve_their_head_only_after_a_timeout`.
