# A gateway whose ingest processes were down counted as empty

- **Found by** a model that reviewed the design of 0.4.0.
- **Symptom.** `ListChainTips` omitted the chains without an answering copy. A recovery listed the gateway as `empty`, so a signer could undo payments that an intact process held.
- **Cause.** The list was the union of the answers. A starting node also counted a gateway with an unknown claimed height as one without later blocks.
- **Fix.** While a process is silent, every chain is listed without a claimed height. A recovery lists such a gateway as both `silent` and `damaged`, because the tip cannot tell which, and a new field would break released wallets. A starting node keeps asking it, and the audit, `status` and wallets treat a tip without any block as a failure.
- **Tests.** `a_new_serving_process_answers_for_a_stopped_shard_and_reports_a_lost_partition`, which had required the omission, and `a_silent_empty_or_unreadable_gateway_needs_a_decision_and_a_readable_one_supplies_blocks`.
- **Cost.** A gateway with an unreadable file needs both causes accepted. A node may wait its 2 epochs for such a gateway at a start.
