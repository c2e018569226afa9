# A light wallet's server called a paid order unknown

- Found by: a model that tested the fixes of light wallets.
- Symptom: `GET /v1/requests/ID` gave `unknown_request` for up to 32 s after another device's invoice was paid.
- Cause: a check of a few tags keeps the wallet from being stale, but only a sync finds that payment.
- Fix: the server syncs before it calls an id unknown.
- Tests: `polling_copy_does_not_call_a_paid_order_unknown`, and `serve_invoice_and_payment` on a devnet.
- Cost: one sync for each lookup of an unknown id; not measured.
