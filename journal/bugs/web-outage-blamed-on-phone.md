# The web wallet blamed the phone for the network's outages

- **Found by** a model that tested 0.4.0.
- **Symptom.** With 2 of 5 gateways or the payee's shard stopped, it said "You are offline" or "Check your connection".
- **Cause.** Every failed sync meant offline.
- **Fix.** Only the browser's own state means offline. A failed sync during which a gateway has answered, and a lagging chain, name the cooperative's network. Other texts blame neither side.
- **Tests.** `outages.spec.ts`: a notice blames the cooperative's network for its outages, and not the phone.
- **Cost.** None.
