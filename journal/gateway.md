# The gateway's choice of nodes

## Problem

A gateway follows 73 chains and forwards to 64. Any 3 nodes of each may be dead, paused, partitioned or lying, and the time to
route around them adds to a settlement that has 3 epochs. Reading every chain from 4 nodes would need no failover, but costs
4 x 36 MB/s at peak. Only the chosen designs were built, so the numbers of the others are estimates.

## Following

| Option | Weakness |
|---|---|
| Heartbeats on the stream | A node that is cut off from its committee still sends them |
| Poll the other nodes' heights | About 600 requests/s when idle, and a height is an unproven claim that can attract the gateway to a faulty node |
| Hedge: after 1/8 epoch of silence ask one more node, and keep the first that delivers (chosen) | An idle chain opens 3 extra streams per block |

Hedging needs no failure detector, because the only evidence that it accepts is the next certified block. It misses a node that
delivers old blocks steadily, so a source whose blocks are late is also raced twice per epoch.

With mock nodes at 20,480 transfers/s, 3 nodes of every chain fell silent at once. The slowest block then reached a client after
325 ms and 322 ms in two runs, against 134 ms and 136 ms before the fault. The median was 2 ms at a load average of 25 and 11 ms at
130. The gateway used 0.9 cores. It computes about 2 Poseidon hashes per batch, for the frontiers of checkpoints, and none per output.
The first run had the gateway in the process of the mock nodes, and preceded the flush fix in `store.md`.

## Forwarding

Taking the first node's answer would let one faulty node make a wallet abandon a payment, so a rejection needs 4 nodes. That makes
an invalid proof cost 4 verifications, and it exposed a second problem: a node throttles a connection that sends invalid proofs,
and all of a gateway's clients share its connections. One client could have silenced a gateway.

| Option | Weakness |
|---|---|
| Verify every proof at the gateway | About 13 cores at peak, at 0.65 ms per proof |
| Charge the sender for invalid transactions | A few addresses still exceed a node's budget |
| Charge the sender, and verify a shard's submissions only while it is flooded (chosen) | The first invalid batch still reaches the nodes |

## Limits

The first version had one budget for all buffered request bytes. On paper, one client with 256 slow 2 MiB requests could hold all
of it, so each client now has a share. The first flood measurement showed 1,517 MiB, but it ran the flooding clients in the
gateway's process. In its own process the gateway peaked at 400 MiB.
