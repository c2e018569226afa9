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

## Not solved

The budget belongs to a connection, so a client that reconnects gets a new one. Keying it on the address would make one flooding
process on a gateway's host block that gateway. The node API is meant for gateways, which screen proofs themselves under a flood.
