# Outputs in a zone's consensus

## Problem

A zone's leader executed every output of its block, then each voter did, and all synced them with the vote. A view thus grew with its
transfers. The size limit then shrank the block after each slow view, so one slow voter of 7 cost capacity. At 100,000 transfers/s the busiest
zone needs 15,300/s, which is 10 MB/s of outputs.

The roofline for a transfer is about 4 µs of Poseidon (with IFMA), 2 µs of digests and decoding, and 1.3 kB written. That is 0.1 cores and 20 MB/s
at that rate, and none of it needs to be inside a view.

## Options

| Option | Verdict |
|---|---|
| Hash the tree on arrival | The first step. Blocks, logs and size limits still held the outputs |
| **Detached blocks, attached again in the history** | Built. Gateways, the audit, backfill, scrub and pruning read what they read before |
| A separate archive of batches for each shard | It needs its own scrub, repair, backfill, retention and API, and gateways need a second kind of fetch. It saves only one write |
| One cursor for each shard, instead of each block's proof | A healthy zone block has one report of each shard anyway. In a backlog, the ledger could no longer check the earlier batches by itself |
| Leaderless signatures | Faster, and not built. See below |

Two details were decided by the existing guarantees:

- **The journal is beside the key.** The log lets a chain survive the loss of every data directory, and a logged block is useless without its outputs.
- **Only the finalize vote waits for the sync.** The wait then overlaps the notarization. A Byzantine leader can get a block notarized
  whose outputs nobody has, but no correct node certifies it, and the view is nullified.

## Each step

`shardnote-bench parents` on 16 cores with IFMA and loopback, at optimization level 2. Shards are mocks without proofs. The other 16 cores and the disk
were saturated by builds. Each entry is one run of 10 s, with the p50 and p99 in ms until a client has the zone's block. The versions ran in turn,
with the view timeouts of release 0.3.0. "Slow seat" means 7 voters, of which one is paused for 100 of every 200 ms.

| Condition | Before | Tree on arrival | Detached blocks |
|---|---|---|---|
| Healthy, 15,300/s | 66, 116 | 63, 112 | 65, 111 |
| Slow seat, 15,300/s | 726, 1,533; 848, 2,048; 858, 1,902; 1,751, 2,976 | 151, 488; 163, 645; 194, 1,010; 411, 1,530 | 98, 371; 102, 312; 282, 960; 158, 663 |
| Slow seat, 25,000/s | Seals only 18,700/s; 13,600/s; 10,400/s | 387, 1,501; 2,079, 2,794; 939, 1,923 | 136, 436; 162, 481; 148, 453 |
| Cores of a node, healthy at 15,300/s | 0.51 | 0.54 | 0.58 |

The first two columns are the commits f9ee68e and 242ee86. The third is 2b80509 on a slightly later base, which precedes the fix under "What failed".

A healthy zone gains nothing on this machine, which was a wrong guess: with IFMA and without network delay, its views already fitted the block
interval. The CPU did not fall either. Poseidon is about 15% of it, Ed25519 about as much, and no other function exceeds 6%.

## The root

The root has no bulk data: 64 shards give it about 1,000 batch headers and 130 certificates a second. With 8 mock zones and 100,000 transfers/s, it
sealed in 46 ms at p50 and 78 at p99, on 0.3 cores. With 7 voters and one paused for 100 of every 200 ms, that became 75 and 379 ms.

With pauses of 180 of every 210 ms it made 3.5 seals/s, and fell behind at 96,000/s, because a seal decided at most 65,536 outputs. That limit is now
131,072, which still fits a wallet's response. The run was not repeated with it.

## Blocks or signatures

The commit a05950a, on the branch `zone-signature-experiment`, runs production zone and root nodes in simulated time, below 8 mock shards at 2,500 transfers/s. Sites
are 10 ms apart, a zone's sync takes 4 ms, and computation is free. Each zone node also sends an unused statement for each synced batch. The figures
are p50 and p99 in ms from a shard's block until a root node could seal it, in the worst of 3 seeds, with the view timeouts of release 0.3.0.

| Condition | Zone blocks | 7 statements |
|---|---|---|
| Healthy | 113, 141 | 28, 30 |
| 7 voters | 118, 160 | 28, 30 |
| 7 voters, one paused for 100 of every 200 ms | 265, 759 | 56, 128 |
| 1% packet loss, modelled as retransmission delays without a congestion window | 119, 173 | 28, 47 |
| 3 consecutive zone leaders that stay connected and send nothing useful | 144, 520 | 28, 29 |
| 7 voters, one paused for 180 of every 210 ms | Falls behind | Falls behind |

**Signatures are faster in every condition that either design sustains.** The whole transfer gains less, because it also waits for a seal. A Monte Carlo
model of 64 shards, which measures nothing, gives a p99 of 404 against 475 ms with steps of 45 ms, and 678 against 793 with steps of 75.

[zone-signatures.md](zone-signatures.md) has what was built later, in place of the plan below. Blocks were kept because signatures were not finished, and not because they are better. Signatures change who accepts a shard's recovery record, and the
model check needed six further rules for that. The batch store serves both designs. The remaining steps, each of which leaves the ledger correct:

1. Add the statement, with both last records, and let root nodes collect quorums that nothing uses yet. Sync each batch at once, not when a block cites it.
2. Let the root accept the records of shards too, and repeat acceptances and key changes in its own record. `crates/recovery` must then wait for it.
3. Add a root entry of a statement with its batch headers, and the prefixes in the root's state. It needs pruning and audit rules.
4. Serve sealed batches from the batch store to gateways, because no zone block holds them yet. Keep them until one does.
5. Let seals use only statements, and zones make one block in each epoch. Backpressure then reads only the root's cursors.

The last row is a limit of both designs. The probable cause, which is not confirmed: one task checks the reports of all 8 shards in turn, so a node that runs
for 14% of the time cannot catch up on several cores. On real processes, such a zone fell behind at 15,300/s, and had a p99 of 2.9 s at 5,000/s.

## What failed

- A member first asked the next one after every answer. If only the leader had a backlog, each MiB cost a whole round of timeouts, and 200 batches
  stalled at 32. It now stays with a member whose answers are full, and skips unreachable ones.
- The first model of zone signatures was unsafe beside recovery records. [zone-signatures.md](zone-signatures.md) has the rules that it lacked.

## Details as of release 0.4.0

A zone's consensus orders *detached* blocks: about 1 kB for each reported shard block, however many transfers it has (REPORT-3). So a slow
view costs latency, and the next block carries the backlog.

1. When a report arrives, the node checks the digest, the count and the tree root of its outputs, and keeps them in its *batch store*.
2. The store syncs them to a journal beside the key once 256 KiB wait or a block cites them. A finalize vote waits for that sync, and a
   notarize vote does not (REPORT-5). While the journal cannot be written, the node logs an error and certifies no new batch.
3. If a valid block cites a batch that has not arrived after 10 ms, the node asks the leader, and then each reachable member in turn. It asks
   the next one after an answer of less than 1 MiB, or after 40 ms that double with each timeout, up to 1,280 ms. A member answers from its store or its history.
4. The history stores each final block with its outputs *attached*. Gateways, the audit, backfill and pruning see only that form.
5. The store drops the outputs once the history has synced their block.

A block cites at most 6 MiB, which is about 9,500 payments. After each 10 views without a block, a leader cites a quarter as much, down to
96 KiB, because its voters may be waiting on slow links.
