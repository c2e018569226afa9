# A light wallet's server issued an invoice for a paid id

- Found by: a model that read the server's code.
- Symptom: for up to 30 epochs after another device's invoice was paid, `POST /v1/requests` with its id returned an `open` invoice.
- Cause: only the `request` command synced first. The server relied on its checks, which look up few of another device's tags.
- Fix: both call `Wallet::sync_before_request`, which scans through one gateway if fewer than 4 operators answer.
- Test: the server's step of `light_wallet_is_exact_on_every_device`.
- Regression: a model that tested the fix measured 30 to 60 s for each invoice while 2 of 5 gateways hung, because the scan waited for the
  queries to time out. A wallet that keeps checking now starts it after 2 epochs, beside them
  (`polling_shop_checks_an_order_id_without_waiting_for_silent_operators`). The scan keeps its own gateway and timeout: with those of the failing
  queries, it took 17 to 20 epochs for some orders of the operators.
- Cost: a new invoice waits for a sync, which concurrent calls share, unless it has `new_sale`. Not measured.
