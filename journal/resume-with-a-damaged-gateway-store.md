# A resume dropped a payment that a gateway with a damaged store held

- **Found by** a model that tested the operator's tools.
- **Symptom.** All 10 nodes of a shard were restored from a backup, and the only gateway with a later payment had a corrupt `archive` store. The shard resumed below the payment. The gateway appended the new branch to the old one, and reported no conflict.
- **Cause.** The gateway described its archive by the chain's state, which it had lost. It rebuilt the state from at most 256 blocks, and otherwise waited for a checkpoint, which a stopped chain does not serve. So it claimed height 0, and compared new blocks with nothing.
- **Fix.** `ListChainTips` and every check for a conflict use the newest stored block from the start. The replay has no limit, and runs beside the wait for a checkpoint.
- **Tests.** `claims_and_serves_a_long_history_without_its_store_or_any_node`, `a_replaced_history_is_reported_after_the_loss_of_the_store`.
- **Cost.** During a replay the gateway claims a height that it does not serve yet, and a resume waits for it. The speed of a long replay was not measured. If the history has a gap that no one can fill, the resume waits until the gateway is removed from the network file.
