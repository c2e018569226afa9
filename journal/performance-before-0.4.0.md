# Performance of releases 0.1.0 to 0.3.0

This was the manual's page. [docs/performance.md](../docs/performance.md) has the current figures.

Settlement latency runs from the time at which a proven transaction is due until the payee's shard has finalized the block that
makes the note spendable. A refused or unfinished transfer counts as infinite. [benchmarks.md](../docs/benchmarks.md) describes the
commands and the traffic: 40 million members, uneven shards, Zipf payees and 40% cross-shard. A transfer is one 2x2 transaction.

**The load's proofs are simulated**; its notes and ciphertexts are real, every node verifies every proof and syncs its disk, and
the history checker ends each run. Figures are from one run unless stated. The machines are AMD EPYC virtual machines, with
AVX-512 IFMA unless stated, whose speed varies by up to 2 times. Without IFMA, verification is about 5.5 times slower.

## Full size

64 shards, 8 zones and the root: 730 nodes on 92 machines of 8 cores, in three sites 20 ms apart, with no two nodes of a
committee on one machine. The genesis has 2 billion nullifiers and 40 million accounts. 32 more machines each run a generator
and a gateway. The network between the machines is a user-space tunnel, which took about 1.7 of each machine's cores.

```sh
shardnote-bench network generate --dir net --hosts hosts.txt --shards 64 --epoch-ms 1000 --node-threads 1 \
    --checkpoint-nullifiers 31250000 --checkpoint-accounts 625000
shardnote-bench load --network-directory net --rate 20000 --seconds 600 --parts 32 --part 0 --start-at T --output part-0.json
```

| Offered | Duration | Commit | Settled/s | p50 | p99 of the settled | Slowest settled | Refused | Cores of all nodes | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 20,000/s, on machines of 6 cores | 600 s | 1bd9433 | 20,000 | 158 ms | 526 ms | 860 ms | 0 | 223 | 0 |
| 20,000/s, while a wiped node rejoins | 600 s | 7f029ba | 20,000 | 160 ms | 547 ms | 1,856 ms | 0 | 206 | 0 |
| 20,000/s, leaders killed until 3 of every 10 nodes are down | 60 s | 7f029ba | 20,000 | 181 ms | 722 ms | 1,810 ms | 0 | 155 | 0 |
| 50,000/s | 30 s | ef9b21c | 50,000 | 170 ms | 581 ms | 1,040 ms | 0 | 264 | 0 |
| 100,000/s | 25 s | ef9b21c | 98,712 | 253 ms | 1,280 ms | 2,529 ms | 1.3% | 348 | 0 |
| 150,000/s | 25 s | ef9b21c | 144,225 | 317 ms | 1,513 ms | 2,807 ms | 3.8% | 421 | 0 |
| 200,000/s | 25 s | ef9b21c | 174,975 | 626 ms | 2,203 ms | 3,741 ms | 12.5% | 462 | 3,027 late transfers |

![p99 settlement latency against load](latency-before-0.4.0.svg)

- In the first run, each of the 5,601 seals with transfers mixed at least 2,048; 3 seals were empty. The p99 of its 5 s windows stayed
  between 500 and 590 ms with no trend, and that of cross-shard transfers was 549 ms. A shard node used 0.31 cores and at most 340 MiB.
- The wiped node had 32.1 million entries, and voted again after 55 s.
- A refusal came after 40 ms at the median, and no node used more than 0.94 cores. At 200,000/s, shards accept too much for the
  moment that they need to [detect](../docs/delivery.md) an overloaded zone, and 0.07% of the accepted transfers missed 3 epochs.
- Real wallets with real proofs ran beside a 45 s run at 20,000/s of version 0.1.0. From the start of `send` until the payee's wallet
  held the note, the slowest of 24 payments took 1,387 ms.
- `shardnote audit` of a 10-minute run at 5681893, split by shard over the 32 generator machines, took 234 s at the median and 435 s at
  most. It verified 12.9 million transactions, setup included, and passed.

## Scaling

The same three sites. Below 2,048 transfers in half an epoch the root waits before it seals, so latency falls as load rises.

| Shards | Node machines | Commit | Offered | Settled/s | p50 | p99 |
|---|---|---|---|---|---|---|
| 4 | 10 of 8 cores, one thread for each node | 18542db | 1,250/s | 1,250 | 179 ms | 784 ms |
| 4 | | | 3,125/s | 3,125 | 184 ms | 786 ms |
| 4 | 70 of 1 core | 45a691a | 6,400/s | 6,400 | 441 ms | 1,543 ms |
| 16 | 24 of 8 cores | b34668e | 5,000/s | 5,000 | 222 ms | 1,079 ms |
| 16 | | | 12,500/s | 12,500 | 260 ms | 1,039 ms |

At 6,400/s, one-core nodes verify 1,600 transfers/s on average and 2,000/s on the busiest shard, which is their limit. The last
three rows predate the seal after half an epoch.

## Overload of one shard or zone

| Network | Offered | Result |
|---|---|---|
| Shard 0 on 10 machines of 8 cores, ef9b21c, two runs of 30 s | 8,000/s to it | All settled, p99 911 and 798 ms, with about 3 cores a machine |
| The same at 98b66b7, five runs of 30 or 60 s | 8,000/s to it | Three settled everything, with a p99 of 702 to 758 ms. Two refused 0.2% and 1.1% |
| Full size, ef9b21c | 7,000/s to shard 0, beside 19,700/s | 4.9% of shard 0's were refused, after 38 ms at the median. Transfers between other shards kept a p99 of 558 ms |
| 4 shards in 2 zones, 18542db; one zone's nodes have 10% of a core | 5,000/s | That zone's shards refused 13% after 39 ms, and settled the rest within 2,583 ms. The other shards kept a p99 under 760 ms |

8,000/s is near that shard's limit: the host took up to 1.8 of a machine's 8 cores in those runs.

## Slow links, slow disks and power loss

Ten virtual machines of 2 cores each ran one node of the root, a zone and 2 shards, with 1,500-byte packets under BBR. The command was
`shardnote-bench load --network-directory net --rate 300`, with simulated proofs. Each condition lasted 60 s, in one run.

| Condition | p99 in 5 s windows | A scan wallet's cross-shard `send`, with a real proof | A restarted machine is ready after |
|---|---|---|---|
| Healthy | 0.68 to 0.75 s | | |
| 500 ms round trip on every link | 5.6 to 9.2 s | 8.6 s, with `--allow-delay` | 26 s |
| 200 IOPS for each machine | 1.1 to 1.4 s | 2.4 s | 6 s |

Every transfer settled, and p99 was normal within 5 s after each condition. In another run all ten machines lost power three times
and restarted 3 s later. No saved transfer was lost, and 133 of 25,500 were refused.

## Large stores

One shard of one-core nodes with 4 GiB, at 98b66b7; all transfers are same-shard. The two networks alternate on the same machines,
and restart before each pair of runs. The large store is [aged](../docs/benchmarks.md): it compacts all the time, also into
the bottom level, and scans its state. Its nodes take at most 880 MiB.

| Offered | Empty store: p99 of three runs | 312 million nullifiers | Difference of the means |
|---|---|---|---|
| 313/s, a shard's peak, for 40 s | 232, 204, 281 ms | 233, 262, 230 ms | 1% |
| 1,400/s, near a node's limit, for 30 s | 366, 336, 383 ms | 426, 562, 399 ms | 28% |

Both settled everything that was offered. The p50 at 313/s was 126 to 136 ms against 138 to 153 ms. Runs of one store differ by more
than the 10% at issue; [journal/scale.md](scale.md) has all of them, including those on a contended host.

One store alone (`shardnote-bench store --nullifiers N --seconds 360`, 792cca8) checks and inserts synced batches of 256 keys on one
core. These runs shared the core and the disk with builds, and memory did not limit the page cache.

| Nullifiers | Keys/s | Batch p50, p99, maximum | Peak memory | Compactions into the bottom level |
|---|---|---|---|---|
| 0 | 43,922 | 4.9, 16, 383 ms | 233 MiB | 21 |
| 312 million | 32,232 | 6.9, 24, 437 ms | 866 MiB | 2 |
| 1 billion | 20,711 | 9.8, 53, 1,968 ms | 2,252 MiB | 2 |

A shard's peak is 630 keys/s. The large stores cannot sustain these rates, because their upper levels grew meanwhile.

## One machine of 32 cores

`shardnote-bench load --shards 2 --zones 1 --rate 3000 --seconds 20` runs all nodes, the gateway and the generator. Three runs
each, at ef9b21c:

| CPU | Settled/s | p99 | Share of the verification-only rate, with 10 replicas |
|---|---|---|---|
| With IFMA | 3,000 each | 707, 716, 669 ms | 7% of 40,000/s, derived from one core's 79 µs a proof |
| Without IFMA | 2,890, 3,000, 2,988 | Infinite, 1,178, 1,387 ms | 41% of 7,200/s, derived from one core's 446 µs |

With `--shards 2 --rate 625 --seconds 20` and without IFMA, three runs at 3c0801e had a p99 of 679, 701 and 644 ms. At the median,
all nodes together used 14.6 cores and the gateway 0.56, against 14.7 and 0.33 at e832dc8 ([all runs](wallet-speed.md)).

Without IFMA, all 730 nodes start on one machine with `--epoch-ms 10000`, and settled 400 of 400 transfers within 11.2 s (b2f06c2).

During a burst of 100,000 wages (`--rate 625 --payroll 100000`, with IFMA) no retail transfer is refused. In three runs their p99
was 710, 707 and 668 ms, and the last wage settled after 8.1, 8.4 and 8.0 s.

The baseline, 2b9a526, is the first commit that `load` can measure. It alternated with a current commit for three runs each, without IFMA:

| Load | Figure | 2b9a526 | Current | At |
|---|---|---|---|---|
| 4 shards at 1,000/s | p50 | 342 to 358 ms | 128 to 191 ms | 5541e85 |
| | p99 | 1,849 to 1,924 ms | 690 to 847 ms | 5541e85 |
| 2 shards at 3,000/s | Settled/s | 2,041 to 2,183, with late transfers | 2,890 to 3,000 | ef9b21c |

## Cryptography

`shardnote-bench crypto` times real proofs against the `orchard` crate (2 actions, batches of 64, compact scan) on one core in one
run. The times are medians with IFMA at ef9b21c; the last column is three runs at a576d9f.

| | shardnote | Orchard | Ratio | Ratio without IFMA |
|---|---|---|---|---|
| Verify | 79 µs | 1,692 µs | 0.047 | 0.207 to 0.210 |
| Prove | 322 ms | 3,879 ms | 0.083 | 0.207 to 0.210 |
| Scan an output | 23.3 µs | 53.3 µs | 0.438 | 0.456 to 0.480 |

On 4 cores without IFMA, from the start of a `wallet send` process until the payee's wallet showed the note, 30 cross-shard payments
took 1,270 ms at the median and 1,780 ms at most (b2f06c2). [wallet.md](../docs/wallet.md) has payrolls and sweeps, and
[tables.md](../docs/tables.md) the cost of finding payments.

## Roofline

For one shard node at 313 transfers/s and about 15 blocks/s. The limits are derived; the last column is measured.

| Resource | Limit | Measured |
|---|---|---|
| Proof verification | 49 µs a proof and 290 µs a batch, from the IFMA instruction rate | 75 to 130 µs a proof in batches of 64 to 8 |
| Hashing | 2/3 of a Poseidon hash a transfer and about 30 a block | 8.6 µs a hash |
| Signatures | 18 votes to verify in each block, at 25 µs: 0.7% of a core | |
| Syncs | About 9 a block, at 0.5 ms | |
| Bandwidth | Each 1.2 kB transaction arrives twice, as gossip and in a block, unless that is [abbreviated](../docs/delivery.md): 0.75 MB/s | 1.5 MB/s sent, with the copies for the zone and gateways |
| CPU in all | About 0.05 cores | 0.31 cores. In a profile at 780/s the kernel took 28%, pairings 22% and the C library, mostly allocation and copying, 10% |
| Gateway ingest | 36 MB/s for all chains at 20,000/s | 2.05 cores, while it also built light-wallet tables and served two wallets. This excludes recovering the keys of signed tags |
| Cross-shard latency | 4 blocks of 3 message delays, 3 hops and half a seal interval: 200 ms | p50 414 ms; each chain also spaces its blocks by 60 ms |

## Disk growth

Every role keeps its [history](../docs/history.md) for good, and prunes the copies of other chains' data after two days. These figures are for
1 billion transfers a year at an even rate on 64 shards. At that rate nearly every transfer has its own shard block and zone block.

| Role | Pruned, a year | Whole, a year | Whole, the last 2 days |
|---|---|---|---|
| Shard node | 32 GB | 112 GB | 0.6 GB |
| Zone node | 22 GB | 527 GB | 3 GB |
| Root node | 125 GB | 757 GB | 4 GB |
| Gateway of all 73 chains | 2,366 GB | 12,100 GB | 68 GB |

A shard node's state adds 1.2 GB a year. A gateway adds about 85 GB of tree files (43 bytes for each of 2 billion leaves), and the
[light wallets' tables](../docs/light-wallet.md).

| Backfill of one year | Download | Verifying | Rewriting | Derived time |
|---|---|---|---|---|
| Shard node | 47 GB | 0.16 core-hours | 0.17 | 0.5 h |
| Zone node | 101 GB | 0.21 | 0.51 | 1.5 h |
| Root node | 432 GB | 1.1 | 1.6 | 4.7 h |
| Gateway | 2,813 GB, compressed | 13 | 17 | 7.5 h on 4 cores; the download takes 6.3 h at 1 Gbit/s |

```sh
shardnote-bench history
```

The command drives the production block builders of 73 chains through 300 modelled seconds, with Poisson arrivals and the nodes' block
intervals. Certificates are real; proofs, ciphertexts and signed tags are random bytes of their real size. It then stores, prunes and
backfills each chain with the production code on in-memory files, and scales the bytes and the CPU time to a year. A node's time is
that of its rewrites, which get a third of a core. The times exclude the disk and the network, and come from one run on a 32-core AMD
EPYC virtual machine with a load average of 80.

## Other systems

These are quoted from their papers' abstracts, not run here, and their hardware and networks differ.

| System | Nodes | Throughput | Latency |
|---|---|---|---|
| HyperMaze | Up to 2,600 | 19,440 tx/s | 9.5 s |
| UTT | 60 shards | Over 10,000 tx/s | About 0.5 s |

## Components, from other pages of the manual

Some of these were measured on the way to 0.4.0.

### Idle node

An idle network (`shardnote devnet up --shards 1 --epoch-ms 1000`, 45 s), per node, on a busy 32-core AMD EPYC virtual machine:

| Role | CPU | Resident memory |
|---|---|---|
| Shard | 3.4% of a core | 34 MiB |
| Zone | 3.8% | 37 MiB |
| Root | 4.2% | 34 MiB |

performance.md has the CPU use under load and the time that a wiped node needs to rejoin.

### Audit

On 8 cores of an AMD EPYC with AVX-512 IFMA, at optimization level 2, `audit --until-ms` verified 26,300, 29,700 and 31,100 transactions/s in three
runs, with 160 µs of CPU each and 140 MB of memory. The ledger had 8 shards and 151,741 transactions in 5,245 blocks, and its gateway ran on other cores.
The proofs were simulated, which costs the verifier the same.

### Ceremony

The commands use all cores; `RAYON_NUM_THREADS` limits them. These figures are from one run of the steps above on a loaded AMD EPYC
(family 26) virtual machine. They do not grow noticeably with the number of contributions.

| Command | CPU seconds | Peak memory | Output |
|---|---|---|---|
| `init` | 2 | 273 MiB | 38 MB |
| `contribute`, phase 1 | 142 to 168 | 412 MiB | 38 MB |
| `start-phase-2` | 1,233 | 583 MiB | 72 MB |
| `contribute`, phase 2 | 135 to 154 | 545 MiB | 72 MB |
| `finalize`, which is nearly all verification | 130 | 544 MiB | 69 MB |

### Circuit

`shardnote-bench crypto` runs a `pay` transaction and a 2-action bundle of the `orchard` crate (0.17, default features) alternately
on one core. All proofs are real. performance.md has the figures.

Orchard proves more, such as value commitments and key rerandomization, and needs no trusted setup. Its verification includes
signatures, which a private transaction here does not have; ours includes point decompression. Both batches repeat 5 distinct
transactions. Without IFMA, our proving takes about 3 times as long and verification about 5.5 times.

On one AMD EPYC core with IFMA, a `payout` proof takes 0.41 s, a `sweep` proof 1.4 s, and loading the `pay` key 17 ms.

### One gateway

One gateway process against mock nodes over loopback, on a 32-core AMD EPYC virtual machine. Blocks and certificates are real,
and proofs are random bytes, which a gateway does not verify here. Each figure is one run, on a machine that was busy with other
work: load average about 130 for following, and 23 for the floods.

```
cargo test --release --workspace --test gateway measure_ingest_rate -- --ignored --nocapture
cargo test --release --workspace --test gateway measure_flood -- --ignored --nocapture
cargo test --release --workspace --test gateway measure_fence_cost -- --ignored --nocapture
```

| Following 73 chains | Result |
|---|---|
| 20,468 transfers/s for 20 s | 0.9 cores, 239 MiB |
| From node to client, p50 / p99 / maximum | 11 / 69 / 136 ms |
| The same after 3 nodes of every chain fall silent | 13 / 102 / 322 ms |
| Catching up from an empty disk | 58,000 transfers/s, 823 MiB |

The fences were measured in a build with `opt-level = 1` at a load average of about 40, so their CPU times are upper bounds.

| Read fences for 10 s | Fences/s | Size | The gateway's cores |
|---|---|---|---|
| 1 shard, 1 client | 20 | 1,321 bytes | 0.08 |
| 1 shard, 1,000 clients | 16,400 | 1,636 bytes | 1.8, or 0.11 ms for each fence |

| 10 s flood by 16 clients with 32 requests each | Refusals | Peak memory | A correct client's submission, p50 / maximum |
|---|---|---|---|
| Malformed, 1 KiB | 802,354 | 35 MiB | 1.8 / 3.8 ms |
| Malformed, 2 MiB | 67,287 | 400 MiB | 2.0 / 5.4 ms |
| Oversized | 62,996 | 400 MiB | 3.7 / 25 ms |

`cargo test --release --workspace --test status_page -- --ignored` tests the status page in Chromium on a devnet. It needs `chromedriver`.

### Gateway sizing

The table is for one of 5 operators while another is down, on CPUs with GFNI and IFMA. Figures marked M are measured, without proofs, and
all others are **derived**. It assumes that every payment at the peak has a light payee who waits for 30 s, and that every member syncs once a day.

| Members | 1 million | 10 million | 40 million |
|---|---|---|---|
| Payments/s at the peak | 500 | 5,000 | 20,000 |
| Ingest: cores of one copy | Below 1.5 | Below 1.5 | 1.5 (M) |
| Ingest: machines of 4 cores, with the copy | 2 | 2 | 2 |
| Serving: waiting connections | 3,750 | 37,500 | 150,000 |
| Serving: cores, at 10 core-ms for a wait (M) and 2.5 for a payer | 1.6 | 16 | 63 |
| Serving: Gbit/s with waiting wallets, at 193 KB (M) | 0.2 | 1.9 | 7.7 |
| Serving: half-loaded machines of 8 cores, of which tables take up to 0.5 | 2 | 5 | 18 |
| Sync: cores on a normal day, at up to 0.042 core-s (M) | 0.2 | 1.2 | 4.9 |
| Sync: syncs/s in the 4 hours of a payday, of all operators | 69 | 694 | 2,778 |
| Sync: a payday's tables, in GB | 0.5 | 4.4 | 18 |
| Sync: cores on a payday, at 0.25 core-s (M) for 18 GB | 0.2 | 11 | 174 |
| Sync: machines | 2 of 4 cores | 2 of 16 cores | 7 of 32 cores |

Sync cores are those of full passes. A process with spare cores uses them for smaller passes, which answer sooner.

### Gateway roles

Mock nodes publish real blocks of 73 chains at 20,400 transfers/s, with 10 seals per second. Proofs are random bytes, which a gateway does
not verify here. The machine is a 32-core AMD EPYC virtual machine, the build has `opt-level = 2`, and the files are in memory.

```
cargo test --release --workspace --test gateway measure_member_tier -- --ignored --nocapture
cargo test --release --workspace --test gateway measure_roles -- --ignored --nocapture
cargo test --release --workspace --test gateway measure_spend_contexts_beside_downloads -- --ignored --nocapture
```

In one run of the first command, 4 operators on 16 cores served 3,000 waits. All were paid, 278 ms after their seal at the median and
487 ms at p99. A serving and a sync process that had been paused for 12 s were current again within 2 s.

| One process, for all 64 shards | Cores | Memory |
|---|---|---|
| Ingest, with AVX-512 IFMA. Without it, recovering tags takes 1.4 cores more (derived) | 1.5 | |
| Serving, as the entry gateway of 750 waits and the peer of 2,250 | 0.5 | 1.7 GB |
| Sync, building its tables | 0.7 | 2.4 GB |

While 64 addresses download old blocks from a gateway of 2 cores, a spend context takes 5 to 6 ms at the median, and 15 to 18 ms at p99.

### Light sync

Each figure is from a single run at `opt-level = 2` on a 32-core AMD EPYC machine with GFNI, which other jobs kept at a load average of 50 to 600.
So CPU times are approximate. With only AVX2, the kernel is about 4 times slower.

`shardnote-bench wallet --scan-epochs 0` runs the background sync of a day with 5.5 million outputs. The wallet looks up 85 keys
and is paid twice. The tables, queries and checks are real and in memory. The outputs have random ciphertexts and no proofs, and
bytes exclude TLS and HTTP/2 framing. `--payday` adds a day of 43 million outputs, and without `--scan-epochs 0` it also times a scan wallet.

| | Normal day, two runs | Payday |
|---|---|---|
| Traffic of a light wallet | 584 KB | 1.80 MB |
| Traffic of scanning | 1.81 GB | 14.1 GB |
| Core-seconds of all 4 operators for one wallet, when 256 queries share a pass | 0.028 and 0.042 | 0.25 |
| The same for a query that is alone | 0.77 and 2.2 | 8.4 |
| Core-seconds to generate the outputs and build one operator's tables, without recovering tags | 380 | 735 |

### Payroll, serve and sweeps

`shardnote-bench payroll --dir DEVNET --count N` times the whole command until settlement, and checks every amount.
`scripts/benchmark_serve.py EXECUTABLE --dir DEVNET --notes N` has 50 concurrent clients create 1,000 invoices and then pay 60 of
them on the same shard, and checks the final balances. All proofs are real.

An invoice with a chosen id waits for a fence, so the 50 clients create 204 invoices/s (203 and 205 in two
runs of a build with `opt-level = 1`, on a busy machine). An invoice with `new_sale` does not wait.

`shardnote-bench sweep --dir DEVNET --count N` times `send --all`. These runs are older, and shared the machine with other work:
4 benchmarks for 10,000 notes, and a load average of about 100 for 1,000.

| Notes | Transactions | Time |
|---|---|---|
| 1,000 | 143 | 36 and 57 s |
| 10,000 | 1,429 | 269 s on 24 cores without AVX-512 IFMA (one run) |

In 10 cross-shard payments at that load average, `/v1/incoming` named the paid invoice 34 to 98 ms after the timestamp of the
block that minted it.

### Web wallet

These use real proofs, in headless Chromium on 4 cores of an AMD EPYC machine that other work saturated, so the times are upper bounds.
No real phone was measured.

| Measurement | Target | Result |
|---|---|---|
| Download until the first screen | 2 MB | 1.81 MB |
| The renderer's peak in 50 payments, and in a merge of their notes | 400 MiB | 389 and 401 MiB, with the prover's segments at 5 MiB. They now have 3 MiB |
| From Pay to the vendor's "Paid", 50 payments across shards | p99 of 1.5 s | Median 0.97 s, slowest 2.5 s. Another run of 38 had 1.0 and 3.5 s |
| A proof, as a fraction of snarkjs's time | 0.15 | 0.30 and 0.36. The fastest proofs took 0.70 and 4.8 s |
| A proof on one core, which models a CPU that is 4 times slower | | 2.1 to 3.1 s |

The benchmark's run with a slow CPU and a link of 1.5 Mbit/s has no result yet.
