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
