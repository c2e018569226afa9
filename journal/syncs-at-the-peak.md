# Syncs at the peak

**Problem.** At 40,000 outputs/s a daily sync took 3.9 s at the median and 16 s at p99, with only 4.7 syncs/s and mostly idle cores. It cost about 0.6 core-s. The targets are
116 to 465 syncs/s, a p99 of 3 s also without one operator, and 0.1 core-s of all operators.

## Method

`measure_sync_cost` runs one sync process with a day's 5.5 million outputs, beside a synthetic ledger that grows at the peak rate. The process calls itself as its 3 peers, so a
*rate* is that of the syncs in which one process takes part: 93/s stands for 116/s on 5 operators. TLS, queries and the wallets' checks are real, timers stand for round trips of 20 ms,
and no proof is involved. It omits the fence, the tail, the feed, the files and the wallet's last timers of 0.2 s, and its wallets do not retry.

The runs under "Capacity" and "Overload" had their virtual cores to themselves, with the wallets. **The runs of single changes did not,** so their latencies are upper bounds, and each has
2 alternating runs instead of 3. Commit 9e62d478 has a switch for each change.

## Roofline

One core of this Intel machine reads 11 GB/s. One GFNI instruction in each cycle would give 1,180 GB times selections a second (derived). The best of 2 to 5 passes on one thread took:

| Table | Bytes | Roofline: a pass, and each query | Measured: a pass, and each query | Queries of a sync |
|---|---|---|---|---|
| Notes of a day | 2.25 GB | 200 ms; 3.8 ms | 240 ms; 6.7 ms | 1 |
| Tags of a day | 77 MB | 7 ms; 0.26 ms | 7 ms; 0.66 ms | 2 |
| Tags of a few pages | 13 MB | 1.2 ms; 0.04 ms | 0.9 ms; 0.38 ms | 2 |
| Window | 1.8 MB | 0.2 ms; 0.01 ms | 0.1 ms; 0.29 ms | 2 |

Small tables pay for 1,024 sums and their 131 combinations, whatever their size. So a sync needs 9 core-ms of passes at each operator, against a roofline of 4.4. The rest depends on
the time and not on the rate: reading the notes every 0.3 s takes 0.8 cores, and every window copies and hashes the open page, 55 MB on average. A sync's table calls have 0.83 MB.

## Where the time went

A sync made 9 table calls in turn. It waited for two windows, because the peers' heights had moved on during the first wait, and each window rebuilt a tag table of 1.3 million
outputs. The day's table was rebuilt on the path of a request every 26 s. A pass over the notes ran on one core, and the next had to wait for it.

| Rate of 93/s | Manifest, p50 | Tags, p50 | Notes, p50 | Sync: p50; p99 | Cores | Refused of 186 |
|---|---|---|---|---|---|---|
| **All changes** | 0.40, 0.55 s | 0.42, 0.66 s | 0.50, 0.62 s | 1.3, 1.8; 2.2, 2.7 s | 3.4, 3.4 | 0, 2 |
| Two windows and one query at a time | 0.71, 0.89 | 0.97, 1.48 | 0.49, 0.67 | 2.2, 3.0; 2.8, 4.7 | 3.2, 3.0 | 0, 0 |
| A pass on one core | 0.39, 0.45 | 0.42, 0.43 | 1.94, 2.14 | 3.1, 2.9; 4.9, 4.8 | 1.9, 2.0 | 85, 76 |
| A window of 6 pages, as 30 epochs were | 0.73, 1.20 | 0.63, 1.12 | 0.59, 0.73 | 2.0, 3.0; 2.9, 4.4 | 4.1, 3.9 | 0, 4 |
| No interval between passes | 0.45, 0.52 | 0.42, 0.55 | 0.33, 0.41 | 1.2, 1.5; 1.7, 2.5 | 4.7, 3.7 | 0, 3 |
| One window in an epoch; one run | 0.65 | 0.50 | 0.67 | 1.8; 2.5 | 2.8 | 0 |
| No huge pages; one run | 0.37 | 0.42 | 0.60 | 1.4; 2.1 | 3.6 | 4 |
| None of the changes that have a switch; one run | 2.12 | 1.51 | 3.94 | 7.9; 10.0 | 2.3 | No admission |

These runs refused from a delay of 0.25 epochs, which is now 0.5. At 8/s the last row took 3.9 s at the median, as the full-size run did, and all changes take 1.3 s.
Building a day's pages on 8 cores fell from 7.2 s and 34 core-s in one run to 1.5 to 3.2 s and 5 to 11 core-s. So a backlog of 1.8 million outputs takes under 1 s (derived). That gain is
from the feed's batch trees, rows that are planned by size and written in parallel, and huge pages; they were not measured apart.

Reusing buffers and building the day's table in advance have no valid comparison, because other work took half of the cores in only one of the two runs.

## Capacity

| Cores | Rate | Completed | Sync: p50; p99 | Cores of the process |
|---|---|---|---|---|
| 8 | 8/s, 3 runs | All | 1.1 s; 1.3 to 1.5 s | 1.6 to 1.7 |
| 8 | 93/s, 3 runs | All | 1.09, 1.15, 1.35 s; 1.6, 1.9, 2.0 s | 3.3, 3.5, 3.7 |
| 8 | 372/s, 3 runs, with the rejected limit below | 229, 256, 277/s | 6.2 to 6.6 s; 9.9 to 12.0 s | 5.6 to 5.9, and 0.9 for wallets |
| 4 | 100/s, 3 runs, of which 2 ended in an overload | All | 1.4, 1.5, 2.7 s; 2.0, 3.4, 8.2 s | 2.6 to 2.8 |
| 4 | 180/s | 170/s | 3.5 s; 5.9 s | 3.4, and 0.5 for wallets |

So a process takes part in about 45 syncs/s for each core when it is saturated, and in about 25 within a p99 of 3 s.

## Overload

One run each offered 350/s for 20 s to 4 cores, which is twice their capacity, and then 80/s.

| Admission | Completed in the overload | Its syncs: p50; p99 | Completed in the next 6 s; in the 5 s after those |
|---|---|---|---|
| **By the delay alone** | 171/s | 9.1; 12.5 s | 21%; 75%, in 1.2 s at the median |
| Also at most 1.5 times the mean rate for 4 epochs after a delay (95890965) | 95/s | 7.6; 12.5 s | 98%; 100% |

Every admitted sync completed in both. The limit was meant to shorten the dead time between an admission and its queries. But each of a sync's 4 operators applies it separately, and probably much of what
one admits another refuses. Without it the backlog takes about 8 s to drain. In two other runs, at 500 and 650/s, a peer failed the queries of some admitted syncs; the cause is not established.

## Decisions

| Decision | Rejected, by argument unless measured above |
|---|---|
| The peers' heights come from the manifest of the empty tree, before the checkpoint | Reading an older window at once and the rest later needs a second query for notes |
| A window covers only the open page. Its 30 epochs dated from waits that polled the tables | One table for the window and the recent pages saves 2 queries, and rebuilds a million entries for every window |
| Passes over one table keep an interval in proportion to the square root of its size. That trades 0.2 s for 0.3 to 1.3 cores | A circular scan that queries join has the same cost and p99, and a worse median |
| Bands of a large pass run in a pool. Small passes have their own threads | In the pool, tag passes would wait behind the notes |
| A day's new table is listed a quarter of a rebuild after it is determined, and built meanwhile | Building it before publishing the page stalls every window for seconds |
| The rows of one page are built in parallel | Building several pages at once publishes the first one later |
| Overload refuses a sync's first call, by the delay of the median query | A count of open syncs can be exhausted by manifests alone. The oldest query's delay lets one restore refuse everyone |

## What failed

- The first benchmark dated its batches wrongly, so each sync had 22 tag tables. That load exposed [a deadlock](bugs/relayed-queries-deadlock.md). With 3 tables and the old quota,
  295 of 930 syncs succeeded at 372/s, and the others timed out.
- A timer of its own before concurrent lookups showed payments: a table that was sent whole needs further rounds without calls. The privacy tests caught it. The calls' timer is longer instead.
- A run of 32 shards with 116 syncs/s, 3 windows in an epoch and 10 sync processes cost 0.35 core-s for a sync, and then [one late operator stopped all](bugs/late-operator-stops-syncs.md).
  Zeroing fresh huge pages took 0.6 cores of each process there, so open pages now reuse their buffers.
- [A refused probe kept a peer silent](bugs/refused-probe-keeps-peer-silent.md) after an overload.

## What stands in the way

- **A process needs about 2 cores whatever its rate,** for windows and for reading the notes. A sync costs 0.15 core-s of 4 operators at 93/s, which misses the target, and 0.08 to 0.10
  in a saturated process. A further sync costs about 15 core-ms at each (derived). Few large processes are cheaper than many small ones.
- A row holds the siblings of its page, so no two windows share one. Tables for aligned parts of the open page would remove most of a window's cost, and change the manifest.
- A wallet whose entry gateway is lost needs 1 epoch more, which leaves no margin to the 3 s.
- In an overload, admitted syncs take 9 s, because their queries follow their admission by over a second.
- A sync that lasts over 16 s rebuilds its window.
