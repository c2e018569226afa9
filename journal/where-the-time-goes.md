# Where the time goes

## The member path at 5,000 payments/s

The figures are from seconds 30 to 50 of two healthy [runs](member-path-at-the-peak.md) at 20,000 transfers/s, with simulated proofs. Their hosts differ.
*Before* is 0.4.0 with 32 shards, 800 payments/s and one machine for each role of an operator. *After* is b04aec7b with 64 shards, 5,000 payments/s and 8 serving
and 4 sync machines.

**The limit** of Pay to `paid` is that of settlement below, plus half a tick, which is 200 ms: 421 ms at the median, and 672 ms at p99 with a whole tick.
*Before* took 758 and 1,350 ms. *After* took 902 and 2,340 ms in its first minute, which is 2.1 and 3.5 times the limit.

| Stage, in ms | Before: p50; p99 | Processes' means: half; 90%; last | After: p50; p99 | Processes' means: half; 90%; last |
|---|---|---|---|---|
| A whole transfer's settlement, in the first 30 s | 217; about 610 | | p99 about 1,000 | |
| A table's last seal, until a serving process has it | 100; 300 | 110; 115; 115 | 150; 2,000 | 138; 426; 657 |
| Until its table is built | 150; 400 | 167; 171; 171 | 175; 3,000 | 165; 499; 711 |
| Until it is answered | 200; 500 | 215; 240; 240 | 250; 400 | 211; 339; 452 |
| Until a peer's answer has arrived | 300; 700 | 286; 298; 298 | 300; 600 | 264; 331; 366 |
| Until the wallet's update is sent | 400; 2,000 | 370; 509; 509 | 350; 1,500 | 342; 501; 676 |
| A daily sync | 3,850; 6,070 | | 2,810; 10,800 | |

The stages' percentiles are upper bounds of buckets. A late process loses its streams, so it counts in the first stages and hardly in the later ones.

| Seconds for each second: before, after | Computing | Kernel, with sending | Waiting for a core | On disk | Host's MB/s |
|---|---|---|---|---|---|
| Serving | 1.94, 2.18 | 0.56, 0.56 | 2.55, 3.71 | 0.00, 0.00 | 100, 75 |
| Sync | 1.78, 2.32 | 0.53, 0.50 | 0.35, 3.05 | 0.00, 0.01 | 8, 14 |
| Ingest: one process, and one of 4 partitions | 1.23, 0.71 | 0.41, 0.22 | 0.88, 0.71 | 0.02, 0.01 | 45, 60 |
| Shard node | 0.20, 0.23 | 0.03, 0.04 | 0.25, 0.42 | 0.04, 0.05 | 25, 18 |
| Generator | 1.76, 2.50 | 0.29, 0.49 | 0.74, 8.75 | 0.00, 0.00 | 4, 7 |

**Why the last ones are last.** The slowest serving process of every stage was on a host that lost 2.7 to 3.2 of its 8 cores to steal, against a median of 0.75.
A wait needs 4 processes, and its update waits for the slowest. All work of a tick arrives at once, so threads wait for a core although the machines use a third of theirs.

**What stands in the way.**

1. **The slowest of 4 machines.** Replacing a late peer costs a new stream and its catch-up, so wallets leave one only after a lasting delay. Asking a fifth
   operator for every table would hide it, for a quarter more passes and a second selection.
2. **Cost.** A payment takes 16.5 core-ms on serving machines and 9 on sync machines, where the target is 12 in all. Its passes cost
   [44% less](record-bands.md) than in 0.4.0 on one machine, but no gain showed here. Each further process builds every table again and has smaller passes,
   which probably cancels it. The roofline of a wait is 2.3 core-ms and 424 KB, or 8.5 GB/s at the peak.
3. **Syncs are the fallback of waits.** The operators have room for a few hundred a second, and a fault can start tens of thousands.
4. **The generators,** whose threads waited for a core three times as long as they ran. Their share of the tail is not known.

## Settlement

The figures are from the [fourth full-size run](full-size-runs.md): 730 nodes, 20,000 transfers/s and simulated proofs, at 8f9ceb6e. `scripts/sample_host.py`
recorded them on every host. `scripts/describe_time.py` summarized seconds 20 to 40, which were healthy, and 60 to 100, in which a site was cut off
and one host of every zone was paused half of the time. Only 600/s of the transfers came from light wallets, which is not the full size of that path.

**The limit.** Sites are 10 ms apart, and a quorum needs other sites. A consensus step is 3 message delays, and a hop to the next chain is 1. A seal must
mix 2,048 transfers, which take 102 ms to arrive, so a transfer waits 51 ms on average and 102 at most. Computing and syncing count as free.

| Stage of a cross-shard transfer, in ms | Limit | Healthy: p50; p99 | Nodes' means: half; 90%; last | Outage: p50; p99 | Nodes' means: half; 90%; last |
|---|---|---|---|---|---|
| From a node's receipt until its shard's block | 0 | 80; 200 | 66; 74; 112 | 80; 200 | 67; 80; 108 |
| That block, until a zone block cites it | 40 | 80; 200 | 76; 85; 85 | 150; 300 | 139; 150; 150 |
| The zone's block, until a seal cites it | 91 | 100; 250 | 98; 98; 98 | 150; 300 | 134; 134; 134 |
| The seal, until a shard block mints it | 40 | 50; 125 | 52; 55; 58 | 60; 200 | 79; 89; 92 |
| That block, until it is stored | 30 | 50; 100 | 48; 57; 107 | 80; 250 | 88; 120; 136 |
| From and to the client | 20 | Not measured | | | |
| **The whole transfer** | **221; 272 at p99** | **384; 583** | | Not measured apart | |

A stage's percentiles are the upper bounds of histogram buckets. The whole transfer's are from a healthy run without light wallets on the same hosts.
It takes 1.7 times the limit at the median, and 2.1 times at p99. All transfers together had a p99 of 740 to 830 ms in those seconds of the outage.

| A table of certified records, in ms after its last seal | Healthy: p50; p99 | Processes' means: half; last |
|---|---|---|
| A serving process has the seal | 50; 200 | 57; 85 |
| It has answered the table | 150; 300 | 136; 197 |
| A peer's answer has arrived | 175; 400 | 184; 195 |
| The wallet's update is sent | 250; 600 | 224; 252 |

A payment also waits up to 400 ms for its table's tick. From Pay to `paid`, the first 50 s had a p50 of 659 ms and a p99 of 1,170 ms.

| Healthy, in seconds for each second | Computing | Kernel, with sending | Waiting for a core | On disk | Waiting for messages or timers |
|---|---|---|---|---|---|
| Shard node | 0.175 | 0.041 | 0.107 | 0.018 | About 0.66 |
| Zone node | 0.155 | 0.071 | 0.134 | 0.051 | About 0.59 |
| Root node | 0.140 | 0.049 | 0.074 | 0.015 | About 0.72 |
| Ingest, on 8 cores | 1.60 | 0.50 | 3.76 | 0.03 | |
| Serving, on 8 cores | 1.07 | 0.43 | 0.84 | 0.00 | |
| Sync, on 8 cores | 1.65 | 0.62 | 0.95 | 0.01 | |

These are means of all processes, and sums of their threads. The last column is the remainder for a node's one worker thread. A node host sent 12 MB/s,
and its user-space tunnel is in no row.

**Why the last ones are last.** While healthy, the slowest shard node at storing took 107 ms against a median of 48. Its host lost 1.8 cores to steal,
against a median of 0.3. Seven votes suffice, so that tail delays no transfer. In the outage every seat is needed, and the slowest nodes of most stages
were those on the paused hosts. The slowest payments of the whole run, at 4 to 9 s, were all from one generator whose host lost 2 cores.

**What stands in the way.** Nodes mostly wait, so more speed needs less coordination, not less work.

1. Blocks are spaced on purpose. A shard makes one block for each seal, which costs 66 ms, and a zone one in 100 ms, which costs about 30. Shorter
   intervals cost the CPU that a slow seat lacks: [zone-block-rate.md](zone-block-rate.md) has stalls of 7 s without them.
2. The zone's consensus step costs at least 30 ms. [Zone signatures](zone-signatures.md) removed it, and tripled the root's CPU.
3. A tick of 400 ms is the largest part of `paid` after settlement. Half of it would double a wait's 225 KB.
