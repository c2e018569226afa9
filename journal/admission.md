# Bounding every wait under overload

## Problem

At three times one machine's capacity, accepted transfers took up to 28 s. With a lost site and a slow host, the opposite happened: a
parent's window of 0.9 s, which then held for 10 s, refused transfers that would have settled in time.

All runs used simulated proofs that every node verified, 2 shards, one zone, builds at opt-level 2, stores in memory, and a machine with
IFMA whose other cores were busy. The generator had its own cores. Each figure is one run of 8 to 12 s.

## Where accepted work waited

The guess was the pool. It held only 1.5 s of work. The long waits appear only when the gateway shares saturated cores with the nodes:

| Before any change, 7,500/s | Settled/s | Late | Slowest |
|---|---|---|---|
| Nodes on 6 cores, the gateway on 2 of its own | 2,358; 2,288 | 1,030; 2,779 | 4.0; 4.9 s |
| Nodes and gateway on 7 cores | 2,006 | 39,325 | 21.2 s |

There the gateway got 0.4 cores. Its replies took over 2 s, the generator's requests timed out, and 324,000 retries followed.
The generator also submits again whatever has no reply or no block after 0.75 s. A copy that is accepted then counts from the first attempt,
so **a slow refusal turns into a late transfer**.

## Steps

The gateway had its own cores, and 7,500/s were offered. The rows accumulate.

| Version | Settled/s | Late | Slowest | p99 until a refusal |
|---|---|---|---|---|
| Before | 2,358; 2,288 | 1,030; 2,779 | 4.0; 4.9 s | 1.1; 1.3 s |
| The controller, and a bound on the wait for verification | 1,881 | 3,883 | 5.0 s | 1.8 s |
| Workers at nice 10 | 1,873; 1,386 under a profiler | 1,259; 4,119 | 5.3; 11.4 s | 2.5; 3.3 s |
| The gateway's throttle and shedding, a second check before verification, and lazy batches | 1,662; 1,774 at nice 3 | 1,212; 1,394 | 6.3; 6.6 s | 2.8; 2.5 s |
| Gossiped copies first, and a reply within 0.5 s; nice 5 | 1,416 | **35** | 3.3 s | 0.52 s |
| The same at nice 0 | 1,919 | 189 | 3.4 s | 0.52 s |

- These runs had a deadline of 2.3 s. It is now 2 s, because a jump to three times a zone's capacity took 2,988 ms in simulated time.
- With rounds, that jump took 3,069 ms even so. The surge limit therefore trusts only two thirds of the peak rate.
- The first three steps did not help by themselves. Starved workers also delayed the refusals, and a copy of a gossiped transaction
  waited behind all gossip, and with it the reply to its whole request.
- **The bounds cost throughput**, 16 to 40% in these runs. Blocks are smaller, and copies that time out lower the throttle's rate.
  The low priority trades more throughput for fewer late transfers; one run of each does not settle that choice.
- 1,620 to 2,790 transactions of a run were saved after a refusal, against 2,546 before.

## The controller

| Option | Finding |
|---|---|
| The controller of 8c402dd | It admits during a catch-up after a parent's outage, so transfers are late. Its queueing model and its reserve for lighter sources were kept |
| One window from admission until the decision | A jump from idle is refused before the first decision shows the capacity. Not built |
| A fixed delay for each stage, as before | It refuses at 0.9 s what has 2 s left |
| **A deadline less the measured latencies of the later stages** | **Chosen.** It does not depend on block sizes or triggers |
| Return to the full delay as soon as refusals pause | In the model, a load of 105% refilled the queue to 2.5 s between refusals. The delay now grows back slowly |

A fall of a parent's capacity to a third of the load takes 4.7 to 4.9 s in the model. Four slow blocks cannot be told from faulty leaders, so
`fall_of_a_parents_capacity_makes_no_transaction_late` is expected to fail. So is a jump to 10 times the capacity, which takes 6.7 s on a zone
and 11.2 s on the root: the shard admits it before a block of its parent can show the backlog. With the deadline of 2 s, a zone that passes only 61% of its load for 2.7 s is refused in
the model; the test has 72%.

The controller first failed the tests of its predecessor, which were weakened. Three changes restore them, each measured alone in the model:

| Change | Before | After |
|---|---|---|
| The surge limit applies once a block leaves work of 0.25 s, not 0.4 s | A jump to 4 times the capacity: 2,690 ms on a zone, 3,290 on the root | 1,790 and 2,090 ms |
| A block counts as at least 60 ms of work. A root that decides in the zone's message had no latency, and so a huge peak rate | That jump in the predecessor's model: 5,000 ms | 2,000 ms |
| At least 72 bulk transactions may wait, not 48 | Bulk gets 7% of a saturated shard | 10% |

A load of 105% still builds a queue of 2.2 s before its first refusal, where the predecessor held 1.4 s on a zone. That is the purpose of the deadline.

## Three times the capacity

With 7,500/s for 10 s, the nodes on 6 cores, the gateway on 2 and the generator on 8, and stores in memory:

| Build | Settled/s | Late | Slowest (ms) | p99 until a refusal (ms) |
|---|---|---|---|---|
| 5280573 | 1,930 | 0 | 2,711 | 521 |
| With these changes and [lazy batches](node-cpu.md) | 1,730; 1,755; 1,649 | 0; 0; 0 | 2,208; 2,174; 2,670 | 521; 520; 521 |

Two more alternating pairs settled 2,093 and 2,210 a second before, and 1,942 and 2,017 after, with none late. The probable cause of that loss is
that backup copies were answered later, so a node now defers nothing after a block of 128 transactions. That correction was not measured.

## Not solved

With the gateway on the nodes' cores, 37,330 and 40,318 transfers were still late at 9,000 and 10,000/s, by up to 17 s. Two queues remained:

- The gateway's copy of each shard was 3 to 5 s old. Half of its processor time went to recovering tags, on one thread for each shard. The
  generator saw no blocks, and submitted 250,000 copies again. That recovery has since become parallel, and the run was not repeated.
- The generator's connection held 3.6 MB of unread bytes. Shedding counts from the first read, so it misses the time before the
  connection's task runs. A timestamp from the kernel would show that time. The gain of shedding was not measured by itself.

## Details as of release 0.4.0

### Overload

A transaction that would settle late is refused. Every queue on its path has a bound on its wait:

| It waits | The bound | `limit` in `limit_refusals_total` |
|---|---|---|
| In the socket and the run queue of a gateway that lacks processor time | 100 ms, once most requests have exceeded that for 200 ms | `submission_wait_ms` |
| Between a gateway and a shard that refuses | The gateway forwards little more than the shard takes | `forwarding_rate` |
| For verification | 400 ms, and 120 ms while others of its source are refused. It applies only to what the next batch leaves. Clients get no turn while the gossip of 4 peers is older than 120 ms | `verification_wait` |
| For the shard, the zone and the root | Backpressure | `shard_backlog`, `zone_backlog`, `root_backlog` |

A node takes all gossip, and acknowledges what it holds or has as gossip, so nodes that judge the load differently hold the same
transactions. For 1 s after a refusal it refuses all other backup copies, so that one node decides about each transaction.

Payouts (2x16) and sweeps (8x2) are *bulk*. All other transactions, and shields of any shape, are *retail*.

| | Retail | Bulk |
|---|---|---|
| Refused by the shard while | Backpressure applies | 384 are waiting (`bulk_backlog`). The limit falls with the oldest wait of either class, to 72 at 0.65 s. One that this node is still verifying counts 10 times, for the other nodes; those of another source count only up to the number of the sender's own |
| In a verification batch | First | At least a quarter |
| In a block | In order of arrival | As if it had arrived 0.4 s later, and at most 64 |
| Share of a parent's limit | All | Three quarters of the short queue, and an eighth however much retail waits |

The limit of 64 makes about 1,000 payouts, or 15,000 wages, per second the most that a shard takes.

### Backpressure

A pooled transaction waits in three *stages*: for its shard, its zone and the root. At each finalized block of a stage, a shard node
notes how many of its outputs have passed, and the age of the oldest that remain. An age above 0.4 s is *high*.

A client is refused while the outputs in a stage and before it have reached the stage's limit:

| The stage | Its limit |
|---|---|
| Keeps up | None |
| Has left work older than 0.25 s, or its oldest work is older than 0.4 s (shard), 0.6 s (zone) or 1 s (root) | What it passes in its *delay* at two thirds of its peak rate of the last 10 s, and at least 1,024 outputs. It also has room for all that the earlier load brings during a stall |
| Has left high ages in 5 blocks in a row | What it passes in its delay and since its last block, at its mean rate of those blocks over at most 2 s, plus 128 outputs. At least 512 |
| Is a parent without progress for 2.5 s | None, because same-shard transfers do not need it |

A stage's delay is 2 s less the measured latencies of the later stages. The rest of the 3 epochs is for the gateway and the mint.
While clients are refused, the limit stays in force, and the delay falls by 0.33 s each second to a *short queue*: 0.6 s for the shard,
1 s for the zone and 1.5 s for the root. That costs no throughput, and leaves time for failed views. A source that has lately sent
less than the busiest one gets up to a quarter more, so a flood through one gateway does not starve the others.

The inputs are certified and the ages are on the node's own clock. Three Byzantine leaders are too few for the mean rate to apply,
although they lower the capacity of their chain. A zone's backlog reaches only its own shards. Same-shard transfers are refused too,
because a node cannot tell them apart.

A parent's overload shows only after about 0.4 s, and a loss of capacity after 5 of its blocks. Transfers that are accepted meanwhile can be late if
the load jumps to over four times the parent's capacity, or if that capacity falls below half of the load.
