# `recover` took tagged payments

Found by a model that tested light wallets. `recover` merged 15 correctly tagged wages, and `/v1/incoming` reported them twice.

**Cause.** It scanned up to a newer checkpoint than the sync before it had searched.

**Fix.** It takes its checkpoint first, then syncs, and scans only up to that checkpoint.

The same tester suspected that `recover` fails if its proving key takes over 5 epochs to download. It did, because it never planned
a sweep again. It now does, as `sweep` does.

**Tests.** `recovery_leaves_a_tagged_payment_that_is_minted_during_its_sync`, `recovery_outlasts_the_download_of_its_proving_key`.

**Cost.** One more sync for each `recover`. Not measured.
