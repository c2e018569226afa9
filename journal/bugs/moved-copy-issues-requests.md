# A second device of a moved wallet still issued addresses and requests

- Found by: a model that tested 0.4.0.
- Symptom: `address` and `request` succeeded on a device that had not synced since the move. After a theft, that sends money to the stolen
  mnemonic.
- Cause: `address` read only the store, and a light wallet's request only moved the cursor, which shows no transaction of the wallet.
- Fix: `address` updates the wallet first. A light wallet syncs before each standing request and its `request` command before each invoice.
  Without a gateway, both still issue. `GET /v1/balance` of a moved wallet has no address.
- Test: `device_that_has_not_synced_since_a_move_issues_nothing`, `wallet_without_a_gateway_still_gives_its_address`. A light server or web
  app that has synced learns of the move only by its next sync: `running_light_copy_issues_no_invoice_just_after_a_move` is expected to
  fail.
- Cost: each `request` and `address` command of a light wallet cost a sync, which [a probe](request-downloads-the-tail.md) has replaced. `address` waits up to 30 s for silent gateways.
