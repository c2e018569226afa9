# The fixed cost of a shard node

## Problem

A shard node used 0.27 cores at 313 transfers/s, and the target is 0.155. `perf` showed no dominant function:

| Kernel | Pairings | tokio | Allocation and copies | Commonware and encryption | Ed25519 | Poseidon | BLAKE3 | Store | gRPC |
|---|---|---|---|---|---|---|---|---|---|
| 23% | 19% | 9% | 11% | 7% | 4% | 3% | 3% | 2% | 2% |

A node had 1,360 context switches a second, and verified 47 batches a second of 7 proofs each. A batch has the fixed cost of about ten proofs.

## Options

One shard ran for 12 s with 5 gateways, at 17 blocks/s and so without rounds. Proofs were simulated and really verified, the build had
optimization level 2, and other programs saturated the machine, so the latencies vary more than the options do. The runs alternated.

| Option | Cores of a node | Batches/s | Saved, p50 (ms) | Verdict |
|---|---|---|---|---|
| Before | 0.265; 0.279 | 41; 47 | 133; 100 | |
| **Lazy batches** | 0.238; 0.252 | 21; 26 | 139; 65 | **Chosen** |
| The same, and all gateways choose the first node by the clock, for 50 ms each | 0.250; 0.243 | 24; 26 | 94; 72 | No gain, and one node's link carries all gossip of those 50 ms. Commit 5862c16 has both switches |
| One worker thread instead of two, with one gateway and without lazy batches | 0.242; 0.253 against 0.266; 0.265 | 47 | 97; 101 against 95; 90 | 7% less, but each block takes 1 to 6 ms longer |

Only a client's first copy starts a batch within 20 ms. After a block, a voter leaves the rest until the next block, and verifies its queue and that
block in one batch. The first version, be3569b, waited for a fixed 80 ms. Its voters pooled a transaction only after its block, which failed a test,
and its leader could learn of a due block late. Now the wait ends when a block would be due, and a leader does not wait.

A seat that the quorum needs gains most. With 3 seats stopped and a fourth running for 6 of every 196 ms, the slowest transfer took 5,461 ms
before and 2,974 ms after. With 15 of every 200 ms it took 765 and 779 ms. Each is one run, without a refusal.

## What is left

The rest is proportional to messages: a node receives 36 votes and certificates for each block, and up to one gossip message for each transaction.
Stable leaders would remove the gossip. They were not built.
