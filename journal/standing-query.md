# Standing queries

## Problem

A waiting payee read the window with two queries in every epoch. At 500 transfers/s, a payment with a wait of 30 s took 515 KB, and at
the peak each of its 30 checks makes 4 operators pass over 600 MB. The targets were 150 KB and 20 gateway core-ms for a payment, and
0.4 s from the seal to the display.

Unless stated, figures are single runs at opt-level 2 on a 32-core machine with GFNI and a load average of 40 to 130. The same code
varied by up to 40% there. All proofs were simulated.

## Ways of waiting

`shardnote-bench load --shards 1 --rate 500 --member-rate 30 --seconds 45` at 9cd68f0, with only the wallet's schedule changed. The
first row is the design before a85c8a7. It overloaded the generator, which then ran fewer checks, so its costs are lower bounds.

| Wait | KB for a payment, median | Gateway core-ms | Pay to `settled`, median |
|---|---|---|---|
| A check in every epoch | 320 | 133 | Not valid |
| Standing query, and a check every 10 epochs | 118 | 90 | 6.8 s |
| **Standing query, and one check at the end** | 82 | 65 | 26.4 s |

At 30 payments/s hardly any queries share a pass or a cohort, so these CPU times rank the designs and do not predict the peak. At the
peak a check's two queries alone take 25 KB, so a second check does not fit the payee's 100 KB. The command exits only after its 30 s
anyway. `watch` and `serve` check every 5 epochs, because a wallet is `stale` after 10 and a shop ships on `paid`.

The window grew from 30 to 36 epochs, so that one check covers a whole wait, also after a failover.

## Cost at the peak

`cargo run --release --example wait_timing`: 40,000 outputs/s in memory. Core-ms of all 4 operators for one wait:

| Change | Standing query | Row of a check, 512 in a pass | 64 in a pass |
|---|---|---|---|
| Four Russians on 32 rows, selections gathered bit by bit | 8.7 | 5.4 | 11.4 |
| GFNI on 512 rows, `pext`, and rows of 448 instead of 512 bytes; not measured apart | 3.1 | 4.1 | 7.0 |
| Updating 64 sums at a time, in two runs | 3.9, 2.5 | 3.0, 2.6 | 7.6, 5.9 |
| Roofline, derived | 0.6 | 0.7 | 3.1 |

The roofline assumes two `gf2p8affineqb` in a cycle at 3.5 GHz, which is 3,600 GB times selections a second, and for 64 queries the
measured 12 GB/s at which one core reads memory. The kernel reaches a quarter of the first. We did not find out how much of the gap
is the busy host's. Sums that lie 8 KiB apart evicted each other from the cache, which the third row avoids.

Every machine also has work that does not depend on its wallets:

| Work | Cost | Cores at the peak |
|---|---|---|
| Tag recovery, batch trees and pages | 75 µs for an output, of which libsecp256k1 takes about 55 | 3.0 |
| Tick tables | 28 to 39 ms, 9 times a second | 0.3 |
| Windows | 984 to 1,400 ms in each epoch at first; now 763 ms in every second one | 0.4 |

We guessed that sorting dominated a window, but comparing integers gained nothing measurable. The time went into appending to 38,000
vectors, which a counting sort replaced. The effect of the longer interval on shared passes was not measured.

The kernel also serves syncs. `shardnote-bench wallet --scan-epochs 0` fell from 0.15 to 0.057 core-s for a wallet's day. The two parts that
it does not affect were slower in that run than [before](tables.md): 1.08 core-s for a lone query, and 882 to generate and build the day.

## Tag recovery is the limit

Gateways now recover each tag when its shard block arrives, and ticks and pages share the result. That takes 300 core-ms off the path
from each seal to the display, but saves no CPU: a day's tables never recovered a tag twice, and 5.5 million recoveries take 300 core-s.

`measure_standing_queries` runs 4 real gateways on 64 mock shards at 20,480 transfers/s over loopback, without checks. On an idle
32-core machine without AVX-512, in three runs each at opt-level 3:

| Queries | Cores of all 4 gateways | Seal to record, median | p99 |
|---|---|---|---|
| None | 18.2 to 18.6 | | |
| 2,400 | 20.8 to 24.4 | 0.27 to 0.84 s | 0.51 to 1.2 s |
| 12,000 | 23.6 to 26.6 | 2.0 to 3.4 s | 2.6 to 3.9 s |

Every query found its output, but no run met the target of 0.4 s, of which the wait for the end of a tick takes up to 0.3 s.
With 12,000, which start within 5 s, the gateways and the test together used nearly all cores, and the
backlog did not drain in the remaining 9 s.

So a machine of 8 cores spends more than half of them before its first wallet, and more machines do not lower that. The next step is
to divide tag recovery among the machines of one operator, which trust each other. It is not built.

## Choices by argument

| Choice | Instead of | Reason |
|---|---|---|
| One stream to a peer for each cohort | One for each wallet, or one permanent link | The first has 6 more messages for each reply. The second needs both directions to reach one machine behind a load balancer |
| A tick is named by its seals | Numbered by time | A stall or a clock correction then needs no rule, and a wallet resumes by epoch without a clock |
| Attested payments stay in memory | The database | No write whose duration a gateway could observe, and no migration. Every other command syncs anyway |
| Records never change later slots | Advancing the counter | The next check does that within 5 epochs, and the privacy rule becomes simpler |
| `/v1/attested`, and stderr | A new event in `/v1/incoming`, and stdout | A released client may treat every event or line as a settled payment |
| Rows are transposed in each pass | Stored transposed | Tables and files are the same on every CPU |
