# The load generator and the history checker

All figures are from one 32-core AMD EPYC virtual machine that other builds and networks were using. Nodes verified every
proof. The load's proofs were simulated.

## The baseline

**Commit `2b9a526` is the first that `shardnote-bench load` can measure, and the baseline for speed work.** It has no real
wallets beside the load yet, and its store can stop flushing in long runs (`store.md`).

| Run | Load average | Settled/s | p50 | p99 | Maximum | Cores: shards, zones, root, gateway, generator |
|---|---|---|---|---|---|---|
| `--shards 2 --rate 200 --seconds 10` | about 30 | 200 | 146 ms | 1,443 ms | 1,688 ms | 6.6, 2.2, 0.6, 0.3, 0.6 |
| `--shards 4 --zones 2 --rate 1000 --seconds 15` | 31 to 79 | 1,000 | 1,895 ms | 7,291 ms | 8,710 ms | 5.8, 1.2, 0.4, 0.2, 1.5 |

Each row is one run. The second got only 9 cores, and the checker reported its 3,999 transfers above 3 epochs. It shows a
starved machine, not the commit's limit, so compare against this commit by running both versions alternately on a quiet one.
In the first, same-shard payments took 91 ms at the median and cross-shard ones 825 ms: the wait for the seal dominates. The
20 shard nodes used 6.6 cores for only 200 transfers/s, so the cost was per block, not per proof.

## Which process sees which data

At 100,000 transfers/s the shard blocks are about 110 MB/s, more than one generator machine can receive. A cross-shard receipt
also has two interested generators: the payer's, which knows its opening, and that of the destination shard.

| Option (sizes are arithmetic, not measured) | Each generator receives | Verdict |
|---|---|---|
| Split by member; each follows all shards | 110 MB/s | No gain |
| Split by source shard; find incoming receipts in the compact epochs | 56 MB/s, and a decryption for each receipt | Too much |
| Split by source shard; generators send each other openings | Little | A second protocol, and one slow generator stalls the others |
| Split by source shard; merge mint times afterwards | Little | Every latency depends on two clocks, and merging needs every transfer |
| **Split by source shard; follow the other shards' headers** | Its share, and about 1 MB/s | Chosen |

The price is that a receipt for another part's shard is never spent. Nodes do the same work either way, because they cannot see
which note a transaction spends. Each part is a complete check of its own shards: its notes, its receipts and its clear totals
must sum to its part of the supply. Merging only adds histograms and lists of violations.

## A checker that streams

- The workload has no chain follower of its own. It spends a note when the checker's model releases it, so "spends only notes
  that it has seen become spendable" holds by construction, and the trees for circuit samples exist once.
- The first design applied blocks in causal order: a shard block after the root block that it mints, and that after the batches
  that it decides. It was dropped on paper. A source shard that is cut off between its zone and the gateway would have stalled
  the model of every healthy shard, and with it their load. A batch, its decision and the mint now meet in any order.
- Blocks are dropped once applied. Nullifiers and commitments are kept as 96-bit prefixes, and a transfer as 24 bytes.
- An error reply is not proof of failure, so a refused transaction stays known until its anchor expires.

A hand-made history of 12 million same-shard transfers on one shard, 1,000 in each block, took 312 CPU seconds (26 µs each),
0.5 s for the final checks and 2.8 GB at its peak. The checker reported exactly the 1,000 transactions of the first block, which
had no inputs, and one more violation, which matches the changed total. Memory grows linearly, so a longer run is split into parts.

## The generator's cost

The guess from adding up operations was 0.8 core-ms per transfer. The first measurement was 1.4: a transfer takes about 21
Poseidon hashes and 5 X25519 multiplications, and both were slower than assumed.

| Thread CPU time for 20,000 transfers, in µs each | Build and simulate | Stateless checks | Serial part | Total |
|---|---|---|---|---|
| First version, with an address cache | 1,307 | 51 | 44 | 1,402 |
| With both changes below | 712 | 31 | 31 | 774 |
| The same executable, later | 522 | 20 | 20 | 562 |

Each row is one run under different contention, so the ratio is rough. The samples below were taken side by side.

| Change | Median of 41 samples | Gain per transfer by itself (count times difference) |
|---|---|---|
| Poseidon on AVX-512 IFMA | 33.3 to 8.6 µs | About 520 µs |
| X25519 on aws-lc instead of dalek's ladder | 61 to 39 µs | About 110 µs |
| X25519 through dalek's Edwards form (not kept) | 61 to 48 µs | About 65 µs |

The hash kernel vectorizes one permutation, not eight, so no caller had to batch, and nodes, gateways and wallets gain too. The
5 state elements take 5 lanes. A partial round needs only 3 dependent multiplications, because the linear layer runs in the
lanes that the S-box leaves free. It agreed with the portable code on 100,000 chained inputs, and a test compares edge values.
A CPU without IFMA gets only the X25519 gain.

Not done: a second transaction builder for the generator that skips the dummy input's hashes and gives all members one base
point. It would save an estimated 300 µs more, but the load would no longer come from the code that wallets run.

## Wrong guesses

- The generator reuses the notes of a transaction that is refused as overloaded, or its payers would run out beyond saturation.
  A gateway that answered `Overloaded` while a slower node was accepting therefore caused refusals with `Conflict`, which the
  checker reported. The gateway was changed, not the generator.
- A multi-host directory was 144 MB for 2 shards with a checkpoint of only 100,000 nullifiers, because initializing a node
  loaded its checkpoint. At full size the generating machine would have written 640 stores. Each host now loads its own.
- The planted quorum of 6 was first a simplex scheme that tolerates 4 faults. Commonware's trait bounds reject any fault model
  but 3f + 1, so the patch shortens the node's certificates instead. In runs of 30 s that still escaped the checker for 48
  seeds: simplex panics when a node restarts from such a certificate, which ends the run before its report. Runs of 1 s are used.
- With the nullifier check removed, the node's scrub of its store ended 3 of 4 runs first, because the entry count was off.

## Planted bugs

| Patch | Seed | The checker's finding |
|---|---|---|
| `quorum-of-6` | 1 | `certificate: the block of root at height=1 has signer_count=6 valid signatures` |
| `skipped-nullifier-check` | 0 | `double_spend: transaction ... repeats a nullifier of shard-1` |
| `batch-decided-twice` | 0 | `exactly_once: epoch=3 decides batch index=0 of shard-0 a second time` |
| `cleared-source-bit` | 1 | `single_spender: epoch=18 clears the source bit of batch index=18 of shard-1` |
| `vote-before-sync` | 2 | `conflicting_votes: signer_index=7 of root both nullified and finalized in view=55` |

Any change to the nodes changes what a seed does, so the script searches seeds instead of naming them.

## Details as of release 0.4.0

### Traffic

By default, 40 million members pay each other (`--members N`). Their keys are derived on demand.

- Transfers are due at even intervals, each on a random shard. Shard 0 has 1.25 times the mean rate, and the last shard 0.75.
- 40% go to another shard (`--cross-shard-percent P`). Payees follow a Zipf law with exponent 1.
- The payer is the holder of a random unspent note, so received money and refunds are spent again.
- 4 probes per second must be rejected: a second spend of a note at once, 0.1 epochs later or 2 epochs later, and money from
  nothing under the proof of another statement. Probes are not measured.
- `--hot-shard-rate R` gives shard 0 its own rate. The other shards then share `--rate` equally.
- `--payroll ROWS` adds one payroll run on shard 0, after a quarter of the run.

A transaction that is not saved within 0.75 epochs is submitted again, with backoff. After `Overloaded`:

| Transaction | The generator |
|---|---|
| A synthetic transfer, at its first submission | Gives up, and the transfer counts as infinite. Its notes stay reserved, because no refusal is final. The shard's next transfer submits the same transaction instead of a new one |
| Wages, rows of a trace and opening notes | Retries after 0.1 to 0.8 epochs, with jitter. The latency includes all attempts |

### Traces

```sh
target/release/shardnote-bench load --shards 4 --trace day.csv --balances balances.csv
```

| File | Columns | Notes |
|---|---|---|
| `--trace` | `offset_ms,sender,recipient,amount` | Sorted by offset, amounts in minor units. A member's shard is its index modulo the shard count |
| `--balances` | `member,opening_balance` | One opening note for each sender. The network then has no fee unless `--fee` is given |

The header line is optional. `--rate` is ignored, and `--seconds` leaves out later rows. Without `--balances`, every row has its
own opening note.

Consecutive rows with one offset and sender are a payroll run, which a tree of payout transactions pays. A row waits until its
sender's notes cover it; rows that wait for the same notes are paid together, and small notes are swept first. Latency starts
when the row's own transaction is proved, and the wait before that is reported as `funds_wait`. A row whose funds never arrive
is unsettled.

### Stages

Every node exports histograms named `stage_NAME_seconds` on `/metrics`. The report sums their increase during the traffic over the nodes of each
tier, as `count`, `mean_ms`, and the bucket bounds `p50_ms` and `p99_ms`. `shardnote-bench network stages --dir D [--seconds S]` reads them from any
running network. A block's age counts from its timestamp, so it includes the difference between two nodes' clocks.

| Stage | What is timed |
|---|---|
| `pooled`, `proposed` | From a transaction's arrival at a node until it is verified, and until the timestamp of its block |
| `built`, `received`, `verified` | A block's age when its leader has built it, when a voter has all of it, and when the voter has executed it |
| `certified`, `finalized`, `stored` | A block's age when its view ends, when it has 7 finalize votes, and when it is in the store |
| `report_arrival`, `seal_arrival` | The age of a child's block, or of a root block, when it reaches a node |
| `citation` | The age of a cited block when the citing one is proposed: of a shard block that a zone cites, a zone block that the root seals, or a seal that a shard mints |

### A zone or the root alone

`shardnote-bench parents` runs the real nodes of one zone and of the root, below 8 mock shards. With `--tier root` it runs only the root,
below 8 mock zones, or `--zone-count`. A mock signs a block with random outputs every 60 ms and delivers it over real connections. It verifies no proof
and ignores backpressure, so about 6 cores reach a zone's share of 100,000 transfers/s.

```sh
target/release/shardnote-bench parents --rate 15300 --seconds 10 --site-outage --pause-ms 100 --run-ms 100
```

`--site-outage` runs 7 nodes of each committee, and `--pause-ms` stops one of the measured tier's repeatedly. `certified` and `sealed` are the
times from a mock's block until a client has verified the zone's and the root's block. A batch that is not sealed 3 s after the load is infinite.

### Several generators

`--rate` is that of the whole network. Part i pays from the shards that equal i modulo `--parts`. With as many shard gateways as
parts, and gateway i beside generator i, no machine of the load receives the transactions of another part:

| Process | Receives |
|---|---|
| Shard gateway | The blocks of the root and of its shards |
| Generator | The root's blocks, the compact blocks of its shards, and the headers of all other shards |
| `gateway`, and the wallets of part 0 | Everything. Without a `gateway` line there are no wallets |

With `--member-rate`, all generators make equally many member payments, as far as their shards have that many transfers.

Each latency is measured on one generator's clock. A receipt for another part's shard is checked and timed, but not spent again;
nodes cannot tell the difference. Runs can follow each other on one network: each is checked from a certified checkpoint.
