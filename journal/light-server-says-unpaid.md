# A light wallet's server called a settled payment unpaid

Found by a model that tested the clients. 20 epochs after another device had settled two ids, `GET /v1/payments/{id}` answered
`unpaid` and 404.

**Cause.** The server answered from its store, and its checks never read a head.

**Fix.** It syncs before it gives either answer, as the command `payment` does. If that fails, it answers `wait` or `stale`. A lookup
of a live payment causes no sync, which would otherwise show that the payment is cross-shard.

**Test.** `light_wallet_is_exact_on_every_device`, in `serve_invoice_and_payment`.

**Cost.** One sync for each such lookup. Not measured.
