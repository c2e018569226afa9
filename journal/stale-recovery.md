# A stale wallet recovered a paid order as `open`

- Found by: a model that tested the fixes of light wallets.
- Symptom: `request --recover` issued an invoice for an id whose payment the wallet had not read.
- Cause: a recovery synced, but accepted a sync that ended at an old block.
- Fix: if it finds no payment of an id that it lacks, a stale wallet fails with `stale`.
- Test: `stale_copy_recovers_only_an_order_whose_payment_it_has`.
- Cost: an unpaid order cannot be recovered while the shard is stalled.
