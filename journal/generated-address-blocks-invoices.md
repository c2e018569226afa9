# A payment to `address --new` made a shop of 0.1.0 refuse new orders

- Found by: a model that tested the fixes of light wallets.
- Symptom: `request --id` failed with `ambiguous_recovery` for that payment's amount, and without an amount.
- Cause: the address was random, like that of an invoice of 0.1.0.
- Fix: it has the checksum of a standing request. Addresses of earlier programs still look random.
- Test: `restore_refuses_paid_order_id_of_release_0_1_0`.
- Cost: a scan wallet's generated address has 48 random bits instead of 128, and the public checksum of a request's address.
