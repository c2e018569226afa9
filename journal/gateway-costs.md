# What connections, payers and the feed cost a gateway

**Problem.** A member payment may cost 12 core-ms on all gateways. It opens 2 TLS connections, a serving process must take 1,000 new ones a second and hold
15,000, and ingest must feed up to 15 processes. An overloaded process failed most of its work instead of the excess.

`measure_payers` runs one serving process on 1 core and one ingest process on 2, beside mock nodes with 64 shards and 20,000 transfers/s. It has no
proofs. Every client opens a TLS connection, and a payer follows its transaction to the mint. The cores were its own, but shared their caches with
compilers, so equal runs differ by up to 30%.

## Roofline

A payer needs a hybrid key exchange and a signature, about 0.11 ms, and about 20 writes and reads on 5 sockets, about 0.25 ms. Its reads of the ledger take 0.06.
So its floor is about 0.4 ms. These are shares of one profile, not separate measurements. The rest is flat: HTTP/2, tonic and Tokio, with no function of ours above 1%.
Each serving process also pays 0.2 cores for the feed and its record tables, as much as 170 payers/s.

## Changes

Three alternating rounds. Each build has the changes of those above it. The last also has other work on records, which changes only the fixed cost.

| Build | A connection with `GetSpendContext`, in ms | A payer, in ms | Cores of ingest |
|---|---|---|---|
| c4b2e562 | 0.53, 0.70, 0.59 | 1.37, 1.59, 1.49 | 1.36, 1.38, 1.39 |
| No session tickets, no SHA-384, and the overload gate | 0.48, 0.49, 0.62 | 1.41, 1.46, 1.85 | 1.40, 1.51, 1.36 |
| [jemalloc](allocator.md) | 0.48, 0.54, 0.60 | 1.29, 1.39, 1.41 | 1.55, 1.50, 1.68 |
| The feed in batches and frames of 128 KiB, the new tag recovery, ordered verification | 0.48, 0.54, 0.63 | 1.13, 1.15, 1.30 | 1.47, 1.28, 1.75 |

A payer became about 20% cheaper. **No gain of a connection or of ingest shows above the noise.** Ingest was measured in its first 5 s, while jemalloc's heap grows.
In two rounds of the second build the gate refused 1% and 11% of 500 payers/s, while the one core also opened its 640 connections to nodes.

- **Tags.** The endomorphism of secp256k1 halves the doublings, and a square takes 30 instead of 50 products: 11.5 instead of 14.3 µs for a tag, each the best of 200
  batches of 64. The additions now dominate. The first square was slower than a product, because its iterator was not inlined.
- **The feed.** Updates within 3 ms leave together, and HTTP/2 writes each frame by itself, so frames between gateways have 128 KiB. Their own gain is not measured.
- **Bursts and caches.** See [the accept queue](bugs/accept-queue-overflows.md) and [the caches](bugs/full-caches-evict-new-entries.md).
- **Fences.** A serving process batches a shard's nonces for 50 ms, but gets only 5 to 25 a second for each shard, so most leave at once. That is derived.

A wrong guess: the handshake looked dear. The test's certificate had a P-384 key, which is `rcgen`'s default.

## Overload

**Serving.** A refusal after the handshake costs about a third of a payer, so at twice the capacity only about half of it would remain (derived). The
server therefore closes the excess at `accept`. The signal is the delay of a task that it spawns while connections arrive. A backlog grows while that
is above 20 ms, and falls three times as fast otherwise, so a pause or the burst after a seal refuses nobody. A probe or an operator's connection
exempts one later connection of its address. Otherwise a flood would fail `/health`, and a supervisor would restart the process.

| Payers/s on one core, one run each | Finished within 3 s | Their p99 | Refused, p99 | 200/s, 1 s after the last |
|---|---|---|---|---|
| 1,000, c4b2e562 | 993/s | 2.8 s | None | All finish |
| 1,000, with the gate | 904/s | 0.66 s | 14 ms | 797 of 800 finish; ingest was late |
| 2,000, c4b2e562 | 447/s | 3.0 s | None; the rest time out | Not comparable, because the ledger had ended |
| 2,000, with the gate | 1,023/s | 1.0 s | 20 ms | All finish, p99 0.37 s |

**Ingest** cannot refuse the ledger. It was stopped for 64% of 8 s, which leaves it half of what it needs, while 100 payers/s came.

| One run each | Payers finished within 3 s | The next 3 s | All finish at normal speed after |
|---|---|---|---|
| A thread for each chain | 31 of 800 | 0 of 300 | About 13 s |
| The oldest segment first | 419 of 800 | 300 of 300 | About 7 s |

With 100 fences/s beside the payers, and against a build that had neither the order nor the refusal of fences:

| One run each, 11 s from the start of the starvation | Seals delivered | Seals that its CPU time allows | Fences | Payers, 3 s later |
|---|---|---|---|---|
| Before | 16 | 85 | All 800 time out | All 300 time out |
| After | 67 | 67 | 797 refused, median 0.4 s | All 300 finish, in 2.1 s at the median |

So ingest now keeps its whole capacity, and was level with the ledger about 11 s after the starvation, with only 30% of spare CPU time. Few payers finish in time while
it is seconds behind: 10 of 800 in this run. For these runs a preloaded library set the gateways' clocks to the ledger's time, which the test does not do by itself.

Four alternating rounds that were meant to measure the feed and the fences shared their cores with a test suite, which left ingest about 1.2 cores. They show
neither cost. Of 140 seals, the earlier build had delivered 19 and 19 by the end, and the new one 95 and 111.

## What stands in the way

- **A payer of a late ingest process is not refused.** Its payment is forwarded, and its stream is late, so the wallet changes operator after 3 epochs.
- **The feed's bytes.** A receiver needs 19 MB/s, of which 74% are outputs and their keys. On the cluster, one ingest machine with 7 receivers kept up with the
  ledger, but its sending fell from 132 to 69 MB/s while it lost 1.6 cores to other guests, and its operator stayed up to 10 s behind. The cause is not
  established. The stream's window and send buffer could have bound it, so they are now 16 and 4 MiB, which is not measured. More partitions divide the bytes. Copies do not.
- **Four calls to nodes for each payer.** A process has too few payers of one shard to batch them.
- **A connection holds about 50 KB,** in the buffers of TLS and HTTP/2.
