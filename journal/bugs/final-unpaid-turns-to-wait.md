# A final `unpaid` went back to `wait` in a stale wallet

- Found by: a model that tested 0.4.0.
- Symptom: every abandoned invoice changed its final outcome while the gateways were unreachable.
- Cause: the outcome tested staleness before finality.
- Fix: finality depends only on the block up to which the wallet has read everything, so the test of staleness is deleted.
- Test: `unpaid_invoice_stays_final_in_a_stale_wallet`.
