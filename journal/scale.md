# Carrying the peak at full size

docs/performance.md has the current figures. This is how they came about. The load's proofs were simulated in every run.

## The bottleneck, as it moved

| Step | Evidence | Change | Gain by itself |
|---|---|---|---|
| Proof verification | 450 µs a proof: 72% of a core at 1,600/s | The IFMA kernel (`verifier-speed.md`) | 6 times at batch 64 |
| The wait for the seal | Idle cross-shard median 573 ms, against 32 ms until saved | An early seal at 2,048 transfers | Cross-shard p50 with sites 20 ms apart: 839 ms at 323/s, which waits out each epoch, and 537 ms at 8,313/s on the same network |
| The generator | 1.5 core-ms a transfer at 16 shards, 48% of it Poseidon | Poseidon on IFMA and X25519 on aws-lc | 1,402 to 562-774 µs a transfer |
| Overload of a shard | At 2,800/s on one-core nodes, 9,000 transactions queued and accepted ones took 10 s | Admission by the age of the backlog (`mempool.md`) | An overloaded shard's accepted transfers took at most 2.5 s, on other hardware |
| Above the shards | At 150,000/s same-shard p99 is 744 ms and cross-shard p99 5.8 s | Backpressure from zones and the root (`mempool.md`) | At 150,000/s the slowest transfer fell from 6,725 to 2,807 ms, with other changes |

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
empty block just in time. Neither was built. A guarantee seemed to need a longer promise or a protocol without a single leader.
`byzantine-leaders.md` shows why that was wrong.

The second pass over the 2,000 seeds found a safety fault that the first had missed: seed 364, in `recovery.md`.

## Mistakes in measuring

- The store benchmark first showed 3,090 keys/s at 312 million keys. fjall pins the filters of ingested tables only when it
  opens them again. Nodes did that after a checkpoint but not after a snapshot; now they do. The audit still does not, which
  affects only benchmark networks.
- A script stopped four gateways while their parts of the audit were still running. The audit reported stale chains, as it
  should, and those parts were run again.
- The first power-loss run did not tell the checker of the outage, so it reported the transfers of that period as late.

## The hot shard and abbreviated blocks

With the early view deadline, a shard of 8-core nodes at 8,000/s refused transfers in 4 of 5 runs. Sizing blocks to the deadline
(`byzantine-leaders.md`) ended the expiries, but a view still took about 25 ms plus 85 µs a transaction, so a backlog drained at
about 2,000/s. Notarization took 56 ms after the proposal, against a round trip of 20 ms: the leader sends each 1.2 kB transaction nine times,
although every node already has it. So a large proposal now names gossiped transactions by digest (98b66b7).

| Alternating runs of 30 s | Refused of 249,000 | p99 of the settled |
|---|---|---|
| 51a6d6c, with neither change | 3,339, 12,287, 6,475 | 1,036, 1,719, 1,297 ms |
| 98b66b7, with both | 0, 443, 0 | 758, 1,013, 757 ms |

The guess that the median would fall too was wrong: in a steady state many transactions are younger than the 20 ms that their
gossip is given. The gain is in a backlog. The profile of such a node is about half pairings and otherwise flat.

Looking transactions up in the pool was rejected, because a voter's copy may still wait for verification. A review of the first
version found that one peer could flush the single cache, and make a node expand 16 MiB for each of 32 views; ef9b21c fixed both.

## Small seals at the peak

The seal by age let 2 of 5,604 seals at 20,000/s mix only 1,395 and 1,635 transfers, and 18 of 545 while leaders were killed. The rule
allows that only if a batch was already due, as after a stall of its shard, when it reached the root just after a seal. A minimum time since the last seal was
rejected, because each Byzantine root leader could restart it. Each option below ran for 10 minutes at full size:

| A seal of fewer than 2,048 transfers also needs | Seals below 2,000 | p99 |
|---|---|---|
| Nothing but a batch of 500 ms (ef9b21c) | 1,395, 1,635 | 534 ms |
| Its zone block to be 250 ms old (7f029ba) | 1,758, 1,964 | 547 ms |
| **150 ms since the first waiting report arrived at the root** (1bd9433) | None | 526 ms |

The second probably failed because a zone can also stall after its block's timestamp. The third run had fewer stalls too (its slowest transfer
took 860 ms, against 927 and 1,856), so it alone proves little; the argument is that 150 ms bring 3,000 transfers wherever the stall was.
The wait costs 95 ms of the bound against Byzantine leaders. It also made the test of an overloaded zone fail by 66 ms (at 7f029ba), so
it ends when the oldest batch is 1.5 s old. No batch of the third run was that old.

## Ten years of nullifiers

The p99 at 312 million was 17 to 22% above an empty store's before the changes in `store.md`. These are all runs since, as p99 in ms:

| Commit and conditions | 313/s: empty | Large | 1,400/s: empty | Large |
|---|---|---|---|---|
| 18542db, one network after the other | 192, 185 | 192, 202, and 256 beside the hot shard's runs | 408, 442 | 433, 379 |
| 18542db, alternating, beside the hot shard's runs | 204, 270, 227 | 284, 275, 227 | 398, 470, 444 | 845, 512, infinite; 87 and 2,518 of 56,000 refused |
| 98b66b7, alternating | 232, 204, 281 | 233, 262, 230 | 366, 336, 383 | 426, 562, 399 |

At the peak rate the means differ by 15% (5% without the third run), 12% and 1%, and the runs of one store by up to 38%. Near a one-core node's limit the large
store is clearly slower after a restart, when its page cache is cold and the scrub runs. The host took 5 to 15% of those nodes' busy time.

## Not reached

- At 200,000/s, 3,027 of 4.4 million accepted transfers were late, the slowest at 3,741 ms. They came in two bursts, 3.5 and 16.7 s into
  the run, and same-shard transfers stayed under 1.75 s. That fits the time that a shard needs to detect an overloaded zone, first at
  the start and again when the 10 s of its window had ended. A shorter detection would let three Byzantine leaders cause refusals.
- With 4 shards at 6,400/s (18542db) the p99 was 1,601 ms, but the one generator lagged by up to 1 s, so the run says little.
- At 100,000/s, 32,203 transfers were refused in one 5 s window, against 302 at c9c003d. The cause was not found.
- On one machine with IFMA the cost for each block, not verification, takes most of the CPU: the profile of a shard node is flat, with
  28% in the kernel for context switches and page faults.
