# A wallet kept the status of an abandoned root block

- Found by: a model that tested restores of 0.4.0.
- Symptom: after a restore, wallets refused cross-shard payments with `chain_behind` for as long as the undone period.
- Cause: the stored status was replaced only by one of a higher root block, and the new branch was lower.
- Fix: statuses are ordered by view, which a recovery record only raises.
- Test: `status_of_an_abandoned_root_block_refuses_no_payment`.
