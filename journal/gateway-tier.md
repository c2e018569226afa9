# A gateway tier that scales

## Problem

A gateway answered queries in their order of arrival, called only the first machine of a peer, and reached 15 GB with 8 GiB of table
cache. About 30 wallets at one address used up its limits, and slow downloads there delayed a `balance` by 14 s. A change of operators
needed a new network file on every server and wallet.

## Options

The rejected options were reasoned about and not built.

| Question | Rejected | Chosen |
|---|---|---|
| Priorities | Threads with nice values: a sync may be building the window that a wait needs, and they starve on a shared machine | One scheduler in which a task counts only against its own and lower priorities |
| Fairness | A queue for each client | Each client has at most 4 tasks in one first-in, first-out queue. Operators have a second queue, because each stands for thousands of clients |
| Several machines | Dividing the pages among them: every query would need all machines | Each holds all tables. This repeats the cost of following on every machine; see below |
| A silent peer machine | Racing after a fixed delay, which doubles the load of a busy operator | Racing only if the machine has answered no call meanwhile |
| A wallet's next gateway | The same operator's next machine: a lost site then costs one timeout for each machine | The next operator, which then also sees the wallet's address |
| Memory | Accounting for every allocation | Fixed shares, and a cache that yields to the measured resident size |
| The operator list | A root transaction: a new block version, and no change while the root is down | A file with 7 signatures and a sequence number |

## Memory

`measure_memory`: one gateway process, 5.5 million outputs with random contents in pages of the peak's size, 9,000 attempted
connections with a stream each, and 128 concurrent pairs of a tag query and a note query, sent as by an entry gateway. No proofs.
One run each at opt-level 2, on 32 busy cores. Figures are the peak resident size.

| `memory_bytes` | With tables | With connections | With queries |
|---|---|---|---|
| 2 GiB, building the tables | 1,400 MiB | 1,539 MiB | 1,593 MiB |
| 16 GiB, from files | 334 MiB | 735 MiB | 3,458 MiB |
| 4 GiB, from files | 335 MiB | 772 MiB | 3,074 MiB |
| 1 GiB, from files | 343 MiB | 623 MiB | 1,312 MiB |

The last row failed. The likely cause is that 16 passes each held pages of 110 MB that the cache had evicted. So the minimum is
2 GiB, and catch-up gets one task for each 2 GiB. The measurement was not repeated after that change.

## Cost

Every path of a payment hashed the edge of its tree again, up to 8 times 16 Poseidon hashes, and every stream built each network status
itself. Both are now cached. Their gain was not measured by itself. With both, 5 gateways on 2 shards used about 9 core-ms for each
scheduled member payment, but a fault of the generator delayed two thirds of these payments, so that figure is too low. The
generator's own total was 21 core-ms. Proofs were simulated. The profile had 29% in the kernel, 10% in tag recovery, 10% in libc and
3% in Poseidon.

Following 73 chains at 20,000 transfers/s takes 4.7 cores with tables; an earlier run without them took 0.9. Tag recovery is about 2.4
of them (derived). Each machine of an operator pays this, so one with 8 cores has little left for wallets. Dividing tag recovery among an
operator's machines is the next step, and is not built.

Capacity with 2 and 4 machines for each operator has not been measured.
