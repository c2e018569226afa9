# Tail tables were built from reads that blocked every pass

Found by a model that stopped the root for 40 s under 20,000 transfers/s, 2,500/s of them with waits. It was never released. `paid` had a p99
of 2.8 s for 15 to 20 s. Then the gateways collapsed, and 75,868 waits missed a settled payment.

**Cause.** The [tail tables](../tail-tables.md) kept only the headers of their batches, and read the outputs through the window of recent
blocks, which holds 12 to 17 s. Once ingest was late and streams moved, they needed older ticks. Each build then queried ingest while it held a
core's permit. That made ingest later still, and left no permit for the passes over the seals' tables.

**Fix.** The tail ledger holds the batches of its ticks, taken once as each block arrives. A build has no way to read anything else. The
absence of the receipt tree's leaves at a peer no longer ends a stream.

**Test.** `ledger_holds_the_batches_of_its_ticks_and_no_others`. It tests the new interface, so it could not run before the fix.

**Cost.** About 530 MB in each serving process while all shards are stalled at the peak, most of it shared with the window.
