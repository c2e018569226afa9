# One admission controller

## Problem

At full size, a site that was cut off for 40 s caused 3,741 refusals and 3 late transfers. Real overload had the opposite fault:
accepted transfers were late. Nine conditions could answer `Overloaded`, three of them controllers with their own estimates, and the
generator's report did not say which one had.

All runs below used simulated proofs that every node verified, builds at opt-level 2, and virtual machines with IFMA in four sites
20 ms apart. Their speed varies by up to 2 times. Each row is one run.

## Why a lost site caused refusals

16 shards on 20 machines of 5 cores took 5,000 transfers/s, while the site with seats 0 to 2 was cut off silently.

| Version | Cut | Refused | Slowest | When |
|---|---|---|---|---|
| 36fb69c | 40 s | 1,483 | 2,261 ms | 3 to 8 s **after the site returned** |
| 36fb69c | 35 s | 38 | 2,991 ms | The same |
| The controller with 1.4 s for the zone, digests in proposals, and rounds | 40 s | 0 | 1,881 ms | |
| With 1.2 s for the zone, which was therefore raised to 1.5 s | 60 s | 1 | 1,973 ms | Within 5 s of the return |

The guess that a quorum of 7 with one slow host was the cause was wrong: nothing was refused during the cut. The limit was always the
window of a parent. The returning zone nodes fetched about 490 whole blocks over the voting connections, which took 9.5 s. Meanwhile 1.3
views a second expired, and each expiry halves the next block's size limit. The zone probably fell below its load for that time, and the
window then lasted 10 s. The controller's share of the gain was not measured apart from that of the digests.

## Design

One rule covers the shard, the zone and the root: refuse while the work before a chain exceeds its rate times a delay.

| Option | Finding |
|---|---|
| Detect overload by the blocks of 5 leaders, as before | At 3 times the capacity, the backlog grows by 2 s in each second of detection. Replaced |
| Always apply the limit | The rate of a chain that keeps up is only its load, so every rise of the load would be refused. Not built |
| Refuse during the catch-up after a parent's outage | It would stop same-shard payments after the outage has ended. Not built |
| Apply the limit only while a block leaves old work behind | In the model, a flood of 10 times the capacity passed each time that the limit had succeeded. So a refusal keeps the limit for 1 s |
| **Count a stall as an allowance, not as a lower rate** | No count of leaders is needed. **Chosen** |

## The model misled

The first version passed its queueing model and the simulated nodes, and was worse than its predecessor on machines. 4 shards were
offered 15,000 transfers/s from idle for 15 s.

| Version | Nodes' cores | Settled/s | Late | Slowest |
|---|---|---|---|---|
| 36fb69c | 10 x 3, shared with the network's tunnel | 6,380 | 9,257 | 4,977 ms |
| First version, with 1 s of queue | The same | 5,221 | 14,042 | 6,237 ms |
| The same without allowances and the sources' reserve | The same | 6,066 | 14,228 | 5,810 ms |
| Short queues, with 0.6 s for a burst | 20 x 1 | 4,971; 5,151 | 5; 0 | 3,305; 2,747 ms |
| The same with 0.35 s, and 100 ms instead of 150 for verification | 20 x 1 | 5,027 | 0 | 2,716 ms |
| **0.4 s and 100 ms**, with 1.2 s for the zone | 20 x 1 | 5,160; 5,221 | 0; 0 | 2,553; 2,444 ms |

In the model a chain's speed does not depend on its queue. On a machine, a full queue keeps the verifier busy, and views took 300 to
500 ms on every tier. Status polls slowed down too, and their backoff loosened the limits. Three changes landed together: a shorter
queue while clients are refused, no reaction to the first 150 ms of backoff, and a limit on a client's wait for verification. The
later rows also have digests in proposals, so they do not isolate these changes.

With all 5 cores of each machine, the last version refused nothing in a jump from idle to 8,000/s, and no retail transfer beside a payroll.

## Each mechanism disabled in turn

The payroll runs paid 60,000 wages beside 1,250 transfers/s on 4 shards. With everything enabled, retail p99 was 1,160 ms.

| Disabled | Effect | Verdict |
|---|---|---|
| The allowance for a stall | Model: a stall of 1.5 s causes refusals | Kept |
| The allowance after a parent's outage | Model: the catch-up causes refusals | Kept |
| The allowance's decay | Model: the root's queue stays at 2,290 ms instead of 1,990 | Kept |
| The reserve of lighter sources | Model: a gateway beside a flood gets 0% of the capacity instead of its 30% | Kept |
| Bulk's reserved share; its lower limit | Model: bulk gets 0% instead of 12%; retail gets 75% instead of 87% | Kept |
| 64 bulk transactions in a block | Retail p99 1,967 ms | Kept |
| Bulk's delay in a block's order | Retail p99 1,395 ms | Kept |
| The weight of unverified bulk | Retail p99 1,275 ms. It matters when all ten nodes get a payroll at once, which that run lacked | Kept |
| Retail first in a verification batch | Retail p99 1,251 ms, and the same maximum | **Deleted** |
| A base of 128 in each limit; the zone's allowance in the root's limit | None in the model | **Deleted** |
| The minimum of 512; the limit's hold after a refusal | None in the model's present rows. The first covers a burst on an idle shard, and the second now selects the short queue | Kept |

The weight of unverified retail, the count of unverified gossip and the gateway's separate bulk queue were not disabled.

## The gateway

Forwarding is now a state machine for each transaction, which the simulation runs too. Writing its table showed that a silent node
became a primary again every 3 s, and that its transactions then waited for a backup's gossip. It is now only a backup until it answers.
That gain was not measured by itself.

## Not solved

In the model, a shard that stalls for 2 s of every 6, and whose next four leaders pass a quarter of its load, refuses 68 of 35,994
transfers. A zone or the root with the same faults causes no refusal.

The model's test of an overloaded zone allows 1,600 ms, where its predecessor allowed 1,400. It now also times the shard's and the
root's block.
