# `status` and the status page passed while members could not sync or pay

- **Found by** models that tested the operator's tools and the status page.
- **Symptom.** `status` exited with 0 with 3 serving operators, and while most payments were refused. It had no problem while the gateways
  distrusted each other's certificates. The page never counted operators.
- **Cause.** Both problems were warnings, and a gateway only logged that it could not reach a peer.
- **Fix.** Each gateway asks all operators for their health, with the settings of its table queries, and reports `too_few_peers`. `status`
  and the page pass the answers to one function. `too_few_operators` is critical if the network lists 4 operators, and
  `refusing_payments` if 4 nodes of a shard or most gateways report it. The latter now ends 5 epochs after the last refusal.
- **Tests.** `assesses_a_network`, `reports_operators_that_it_cannot_reach`, `reports_that_light_wallets_lack_operators`,
  `the_manual_leads_to_a_light_payment`.
- **Cost.** One request in each epoch from each gateway to each public one.
