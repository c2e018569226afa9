# Carrying the peak at full size

docs/performance.md has the current figures. This is how they came about. The load's proofs were simulated in every run.

## The bottleneck, as it moved

| Step | Evidence | Change | Gain by itself |
|---|---|---|---|
| Proof verification | 450 µs a proof: 72% of a core at 1,600/s | The IFMA kernel (`verifier-speed.md`) | 6 times at batch 64 |
| The wait for the seal | Idle cross-shard median 573 ms, against 32 ms until saved | An early seal at 2,048 transfers | Cross-shard p50 with sites 20 ms apart: 839 ms at 323/s, which waits out each epoch, and 537 ms at 8,313/s on the same network |
| The generator | 1.5 core-ms a transfer at 16 shards, 48% of it Poseidon | Poseidon on IFMA and X25519 on aws-lc | 1,402 to 562-774 µs a transfer |
| Overload of a shard | At 2,800/s on one-core nodes, 9,000 transactions queued and accepted ones took 10 s | Admission by the age of the backlog (`mempool.md`) | An overloaded shard's accepted transfers took at most 2.5 s, on other hardware |
| Above the shards | At 150,000/s same-shard p99 is 744 ms and cross-shard p99 5.8 s | None. Zones and the root do not push back on shards | |

The 16-shard rehearsal had a p99 of 1,079 ms at the peak rate for each shard, and the full size 548 ms. The guess that the
full size would be slower was wrong: four times the transfers fill an early seal four times as often.

## Timeouts against Byzantine leaders

Seeds 0 to 1,999 of the simulation had 3 seeds with one transfer each at 3,077 to 3,334 ms. In the seed that was read, every
committee had 2 or 3 Byzantine leaders close together, and such a view can last one certification timeout.

| Proposal window, leader, certification, skip | Slowest of 2,000 seeds | `--stalling-leaders`, 10 seeds | Full size at 20,000/s |
|---|---|---|---|
| 180, 250, 450, 480 ms | 3,334 ms | 16 of 364 late, the slowest 4,480 ms | p99 548 ms |
| **160, 220, 310, 340 ms** | 2,598 ms | 13 of 360 late, the slowest 3,904 ms | p99 560 ms |

The directed attack still breaks the 3 epochs. A transfer needs 4 blocks, each behind up to 3 Byzantine views of length T, and
up to one epoch of waiting for the seal. With 350 ms for the honest views, the promise holds only if 12 T + 1,350 ms is at most
3,000 ms, so T is at most 137 ms. An honest view across three sites takes 50 to 130 ms, so such a timeout would fail honest
leaders. A shuffled leader order would make the worst case rare, and leader reputation does not stop a leader that proposes an
empty block just in time. Neither was built. A guarantee needs a longer promise or a protocol without a single leader.

The second pass over the 2,000 seeds found a safety fault that the first had missed: seed 364, in `recovery.md`.

## Mistakes in measuring

- The store benchmark first showed 3,090 keys/s at 312 million keys. fjall pins the filters of ingested tables only when it
  opens them again. Nodes did that after a checkpoint but not after a snapshot; now they do. The audit still does not, which
  affects only benchmark networks.
- A script stopped four gateways while their parts of the audit were still running. The audit reported stale chains, as it
  should, and those parts were run again.
- The first power-loss run did not tell the checker of the outage, so it reported the transfers of that period as late.

## Not reached

With 312 million nullifiers the p99 is 17 to 22% above an empty store's at the peak rate, against a target of 10%. The state scan
after a start, 6% of a core for hours at that size, and 11 GB of tables under 4 GiB of page cache are the likely causes; neither
was isolated. On one machine with IFMA the cost for each block, not verification, takes most of the CPU: the profile of a shard node is flat, with
28% in the kernel for context switches and page faults. Another allocator and fewer hops to blocking threads were not tried.
