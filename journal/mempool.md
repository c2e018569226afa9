# Mempool

## Problem

Every node of a shard verifies every proof. A proof costs 750 µs alone and 70 µs in a large batch (2,200 and 450 µs without
AVX-512; see `verifier-speed.md`), and a view times out after 450 ms. A node that verified a block only when it was proposed could
not vote on 1,000 transactions in time on the portable backend. So proofs must be verified before the proposal, in batches, on
all ten nodes, and an attacker must not be able to spend that time for free.

## Options

The alternatives were compared by analysis. Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| When does a batch start? | At once when idle; otherwise 20 ms after the last one, or at 64 transactions | Always at once: at 312 transactions/s most batches would hold one, about 25% of a core on the kernel and 70% on blst. A fixed delay: every idle payment waits for nothing |
| Who gossips? | The node that a client reached. The gateway marks its second copy as a backup, which waits 100 ms | Both nodes: twice the traffic. Announcing ids and pulling: one more round trip. A delay by the id's hash: with 20 ms between sites, both still send |
| Gossip before or after verifying? | After | Before saves one batch time, but any client could then make ten nodes verify garbage, and peers could not blame the sender |
| How do admission and voting share work? | One cache keyed on all bytes, with a set of claimed transactions that other threads wait for | A cache of verdicts alone: a block usually arrives while its last transactions are being verified, so those are verified twice |
| How is a flood contained? | A queue for each source, a budget of 50 invalid proofs per second, and a share of each batch that grows with valid proofs | The budget alone: the first batch of each new connection could hold 128 invalid proofs, 90 to 400 ms during which nobody else is served |
| What evicts a transaction that a leader cannot add? | A second check against the finalized state | The builder's error: its parent may be abandoned, and an acknowledged transaction would be lost |

A debit's account nonce is read under the pool's lock. Read earlier, a block finalized in between would leave the pool with a stale
nonce, and the next debit of that account would never be proposed.

## Measured

`shardnote-bench load --shards 1 --rate 500 --seconds 12 --wallets 0 --cross-shard-percent 0 --epoch-ms 1000`: 30 node processes,
simulated proofs, the real verifier. One run, on 32 AMD EPYC cores at a load average of 100 from other work. The counts are the
sums of the nodes' metrics shortly before the end.

| | |
|---|---|
| Transactions verified, over 10 nodes | 52,886, in 5,396 batches of 9.8 on average |
| Transactions gossiped | 5,450, or 1.03 for each one verified by all nodes; the gateway sent each to two nodes |
| First verified in a proposed block | 94, or 0.18% |
| Until saved | p50 304 ms, p99 638 ms |

In the simulated cluster, 4,000 invalid proofs from one connection cost 50 to 80 verifications; the others are refused, and a valid
transaction submitted at the same time on another connection is saved.

## Overload

The pool's limit of 8,192 was the only backpressure at first, and that was a wrong guess. On one-core nodes offered 2,800
transactions/s with a capacity of about 2,000, some 9,000 queued and accepted ones waited 10 to 12 s.

Clients are now refused while the oldest waiting transaction is older than half an epoch, and more are waiting than the shard finalized
in three quarters of its last epoch. Age alone would refuse during every change of leader; the rate alone would refuse a payroll on
an idle shard.

The same run ended 1,010 transfers as conflicts. The likely cause, from reading the code: a node refuses at once but accepts only after
verifying, so the gateway could report four refusals while a fifth node was about to accept, and the client then reused the notes. The
gateway now holds an `Overloaded` answer until the nodes that it asked have replied or timed out.

One run afterwards, of one shard offered 5,000 transfers/s with simulated proofs, on 32 cores at a load average of 150: 2,781/s settled,
19,401 were refused and none conflicted. 79 of 33,373 took longer than 3 s from their submission. The generator itself lagged by seconds,
so this is no comparison with the first run.

## Retail before bulk

Admission treated all shapes alike. A burst of 100,000 wages filled the gateway's queue and the shard's backlog, so 375 of 12,500 retail
transfers were refused with IFMA and 2,157 of 18,750 without, and accepted payouts settled late.

e1bfd11 makes payouts and sweeps a class of their own, because they come in thousands from one sender who can retry. The queue moves to
that sender, where it delays no accepted transaction. The steps landed together, and their separate gains were not measured.

| Step | Why |
|---|---|
| An eighth of the gateway's queue, with its own batches | A payroll neither fills the queue of retail nor delays its replies |
| At most 384 waiting in a shard, falling to 48 as either class waits longer | 384 is six blocks of them. The floor is their share beside saturating retail |
| One that is being verified counts 10 times | All nodes see a vacancy at the same time |
| Retail is verified first, and bulk keeps a quarter of a batch | Strict priority would starve bulk |
| In a block, bulk counts as 0.4 s younger | The same: retail overtakes only by a bounded time |
| At most 64 in a block | About 490 kB, which a one-core committee finalizes within its timeouts. It caps a shard at about 15,000 wages/s |

### Backups for bulk

That commit also sent a bulk batch to one node at a time, and that was a mistake: a Byzantine node could answer `Ok` and drop it.

| Option | Finding |
|---|---|
| 4 nodes at once, as for retail | Each would count the same transactions 10 times against the limit. Not built |
| Reply at the first `Ok`, then send backups | A Byzantine node accepts all 256 of a batch, the backups refuse most, and the client holds a false `Ok`. Not built |
| **Send only what was accepted to 3 backups, and reply after 4 acceptances** | One of the 4 is correct, and each applies the limit. **Chosen** |

`shardnote-bench load --shards 1 --zones 1 --rate 300 --cross-shard-percent 0 --payroll 100000 --seconds 20 --wallets 0 --epoch-ms 1000`,
with simulated proofs, alternately without and with backups, on 32 AMD EPYC cores that other work shared. Every transfer settled.

| Load average | Runs of each | Last wage without, s | With | Retail p99 without, ms | With |
|---|---|---|---|---|---|
| 24 to 41 | 4 | 7.2 to 7.4 | 7.0 to 7.6 | 353 to 734 | 232 to 553 |
| 66 to 79 | 3 | 7.8 to 8.5 | 8.4 to 12.3 | 423 to 523 | 407 to 1,236 |
| 26 to 73, pinned to 6 cores | 3 | 22.6 to 27.0 | 24.1 to 28.2 | 839 to 1,028 | 771 to 933 |

In the 12.3 s run, one payout settled 3,156 ms after its last recorded retry, a `settlement_time` violation. The generator lagged by up to
3.9 s in that run. The cause is unknown: the 7 later runs with backups logged every reply, and none repeated it.

## Backpressure from zones and the root

A shard judged only its own backlog, so saved batches queued without limit at a slower zone or root. Since e1bfd11, parents send their
certified shard statuses down, and a shard limits its outputs in flight to a *window* while a parent is overloaded. The difficulty is to
refuse nothing in the cases that look the same.

| Signal | Why it is not enough |
|---|---|
| The age of the oldest waiting batch | It also grows while the parent is stalled or cut off. So ages are sampled only at parent blocks that take batches |
| High samples | A parent that catches up has them too. They must also rise |
| High and rising under 4 leaders | 3 may be Byzantine, and the first block after failed views is small. So it takes 5 |
| A window only while the ages are high | Its success would end it. So it lasts 10 s longer, unless the parent stalls |

The window is what the parent takes in 1 s (zone) or 1.75 s (root), so the parent's queue stays filled. 128 outputs are added, so that it
can grow from nothing and shards converge to equal shares.

The evidence is the bounds that tests assert. In a model offered 105% to 200% of a parent's capacity, the parent keeps 99% of its
throughput and the delay stays within 2.2 s. On simulated nodes, a zone that takes 150 to 200 of 300 offered transfers/s settles every
accepted one within 2.9 s, and the other zone's shard refuses none.

## Not solved

The budget belongs to a connection, so a client that reconnects gets a new one. Keying it on the address would make one flooding
process on a gateway's host block that gateway. The node API is meant for gateways, which screen proofs themselves under a flood.

## Details as of release 0.4.0

### Admission

A shard node answers a submission once the transaction is pooled or has failed. The checks run from the cheapest to the proof:

| Step | Check | Error |
|---|---|---|
| 1 | The node has caught up and votes | `Unavailable` |
| 2 | Structure (TX-1, TX-2, NULL-1) | `Invalid` |
| 3 | The id is pooled, or among the last 65,536 that this node saw finalized | none: acknowledged |
| 4 | No pooled transaction has the same nullifier or nonce | `Conflict`, or `UnknownAnchor` from a node that lacks the anchor's block, which may have expired the pooled one |
| 5 | The shard and its parents are not overloaded, the pool and the source's queue have room, and the source is within its budget | `Overloaded` |
| 6 | The anchor is not ahead of this node | `UnknownAnchor` |
| 7 | Shard, anchor, nullifiers, nonce and balance against the finalized state | `Invalid`, `Expired`, `Conflict` |
| 8 | Proof and clear signature, in a batch | `Invalid` |

`Unavailable`, `Overloaded` and `UnknownAnchor` are retryable. An acknowledgement is not a promise: a transaction is saved only
once a finalized block holds it. A restarted node answers `Conflict` to a transaction that was finalized before the restart.

A batch holds up to 128 transactions. It starts at once on an idle node, 20 ms after the previous batch on a busy one, and as soon
as 64 are waiting. After a block of fewer than 128, a voter leaves gossip and retail backup copies for up to 80 ms, or 180 ms in rounds, and verifies them
with the next block. A leader verifies its queue before it proposes. `worker_thread_count` batches run in parallel, on threads with a low scheduling priority (nice 5). Verdicts are cached by the hash of all bytes
(TX-3). A voter uses the same cache, and verifies whatever it has not seen before it votes.

A clear debit may be up to 1,024 nonces ahead of its account; leaders propose debits in nonce order. A debit is *executable* if
the pool holds all earlier nonces and the balance covers their total, and otherwise *waiting*. A waiting debit may never pay a fee,
so it counts only against its own source. Each finalized block evicts the debits that it has made unexecutable.

A transaction leaves the pool
when it or a conflicting one is finalized, when its anchor expires, or when its account can no longer cover it.

### Limits

A *source* is one committee member, the screened or the unscreened submissions of one
operator, or all unauthenticated clients together. Each has its own queue, and a batch takes from the queues in turn.

| Limit | Value |
|---|---|
| Queued transactions of one source | 1,024 for each worker. Once that many wait in total, a client gets an equal share |
| A source's part of a batch | 8, plus its valid transactions since its last invalid one |
| Invalid proofs or signatures of one source | 50 at once and 50 per second. Beyond that its queue is dropped and it gets `Overloaded` |
| Pooled transactions, without waiting debits | 16,384. Clients are refused from 8,192, which leaves room for what other nodes have acknowledged |
| Waiting debits | 512 for each source, and 8,192 in all |
| Gossip that waits for its anchor's block | 512 for each member |

A node logs and counts each limit that is reached, with its source; see monitoring.md.

### Gossip

A node sends a client's transaction to the other nine after verifying it and before acknowledging it. They do not forward it.
A gateway marks its other three copies as backups; such a node gossips only if no copy from a peer has arrived after 100 ms. While the
pool holds at most 256 transactions, one that is not final after 0.25 s is gossiped again, and then after 2, 4, 8 and every 16 s.
Of those that no finalized block has omitted, it repeats only 80 a second, because they may wait for a slow link. Gossip whose anchor is
up to 64 blocks ahead waits for that block.

### Abbreviated blocks

Packet loss limits each TCP connection: under CUBIC, 1% at a round trip of 20 ms leaves about 0.9 MB/s (derived). So a shard's proposal of 12 KiB or more
holds only the 32-byte digests of the gossiped transactions that are among their sender's newest 896. Each node keeps the last 1,024 to
2,048 of each member: about 30 MB of payments in all, and at most 16 MiB encoded for one member. A zone's proposal
never holds outputs.

A voter that still lacks a part after 2 ms asks the leader for the missing parts. A node that lacks a certified block asks four of its
signers, and after 250 ms fetches the whole block. `expanded_blocks_total`, `part_requests_total`, `proposal_requests_total` and
`block_fetches_total` count these cases.
