# One shard block for each seal

## Problem

Every chain spaced its blocks by 60 ms. A cross-shard transfer therefore waited four times, and a shard made 16 blocks a second, whose
fixed cost is a large part of its CPU time.

## Design

A shard proposes when a seal arrives, a zone when its shards have reported, and the root when its zones have. Every wait is bounded and
counts from an arrival, so a leader that omits entries cannot postpone them. The design is that of commit 8c402dd, whose `journal/rounds.md`
has the model and the rejected triggers. Rounds start only when seals are at most 140 ms apart, or a transaction would wait for a seal that does not come.

## Results

4 shards took 1,250 transfers/s for 15 s on one machine of 32 cores. Commit 3a217c0 has the patch that emulates four sites 20 ms apart and
seals at 128 transfers, so that seals are as frequent as at full size. Proofs were simulated and really verified. The builds alternated, and
each cell has three runs; the host was busiest in the first. Cores include the thread that delays messages.

| Wait of a shard and of the root; leader's idle window (ms) | Cross-shard p99 (ms) | Worst 5 s window's p99 of all transfers (ms) | Shard blocks/s | Cores of a shard node | Of a zone node |
|---|---|---|---|---|---|
| No rounds | 1,138; 773; 576 | 1,130; 800; 560 | 15.4; 16.4; 16.5 | 0.47; 0.48; 0.50 | 0.31; 0.30; 0.30 |
| **180, 185; 160** | 797; 644; 616 | 810; 620; 580 | 9.5; 9.3; 8.9 | 0.45; 0.45; 0.45 | 0.27; 0.25; 0.24 |
| 180, 185; 300 | Lost; 660; lost | 930; 630; 560 | 9.4; 9.5; 9.0 | 0.44; 0.45; 0.44 | 0.26; 0.25; 0.23 |
| 260, 265; 300 | 682; 516; 615 | 680; 510; 580 | 6.0; 6.4; 6.3 | 0.42; 0.42; 0.43 | 0.19; 0.19; 0.19 |

Rounds save 7% of a shard node's CPU time and 17% of a zone node's. Their p99 is lower on a busy host, and no better on a quiet one.
Neither 0.6 of the p99 nor half of the CPU time is reached. The size of the smallest seal was not recorded; the root collects for longer
than a shard waits, so that an overdue batch is mixed with a batch of every other shard.

## What is left

- **A wait of 260 ms is better in every run but one**, because a round takes about 185 ms, and a wait of 180 ms often makes a second block.
  It would raise the derived bound against Byzantine leaders from 2,930 to 3,090 ms, so it needs 90 ms from another part of that bound.
- **Wrong guess.** A longer idle window seemed necessary, since a zone's leader waits for about a round. It gained nothing measurable.
- Stable leaders were not built.

## Details as of release 0.4.0

| Chain | Due |
|---|---|
| Shard, with a mint | At once |
| Shard, with transactions | 60 ms after the parent. During rounds, fewer than 128 wait up to 180 ms for the next mint |
| Zone, with batches | Once all its shards have reported one, or 25 ms after the first |
| Root, with 2,048 transfers | Once all zones have reported batches, 20 ms after half have, or 185 ms after the first |
| Any chain, if an earlier block was notarized but its finalization has not come | 60 ms after the parent |
| Root, with fewer transfers | 500 ms after the oldest batch and 185 ms after the first one arrived, but at most 1,500 ms after the oldest |
| Zone, with only new shard statuses | 500 ms after the parent |
| Root, otherwise | 1,000 ms after the parent, or after a status that a seal left out |
| Shard, with nothing | 1,100 ms after the parent |
| Zone, with nothing | 4,000 ms after the parent |

At the peak the tiers work in *rounds*, in which a shard makes about one block for each seal. Rounds start when two seals are at most
140 ms apart, which takes about 15,000 transfers/s, and end when 300 ms pass without a seal.

The leader changes with every view. A leader with nothing due gives up its view after 160 ms.
