# Retention

## Problem

Every chain makes a block in each epoch, and nodes and gateways kept them all. An idle chain grew by 54 GB a year, more than a shard's
transactions at the target average rate (`recovery.md`). That figure was for the smallest network, and too low for the others: a zone of 8
shards grows by 292 GB. Most of it is certificates. Restores and the audit read from height 0, so old blocks cannot simply be deleted.

## Options

| Option | Finding |
|---|---|
| Keep only every 64th of a chain's own certificates | Saves 28% (`recovery.md`) |
| Compress whole blocks | The certificates inside reports and mints do not compress, and the body digest covers them. zstd gains 1.4 times on a shard's blocks, 1.5 on a zone's and 2.4 on the root's |
| Fewer blocks when idle | A change to the protocol. Not built |
| **Replace the reports or the mint of an old idle block by their digest** | Those certificates prove nothing that the cited chains do not. The header is unchanged, so wallets read the same bytes. **Chosen** (a11b7ea) |

Blocks with a transaction, a batch or a decision stay whole, and so does one with an invalid certificate inside, which is evidence. The
audit executes a pruned block, and compares what it adopted with the cited chain.

The price is that a pruned block can hide a fault that changed no state; `docs/audit.md` lists them. So readers refuse one that is younger
than a day, and archives prune after two, which leaves a margin for a slow clock. A pruned block cannot be replayed, so a node that is
that far behind installs a snapshot.

## Measured

An idle network of 8 shards in 1 zone with 1 s epochs, for 11 minutes. One run, on 32 AMD EPYC cores at a load average of 25 to 80.

```sh
shardnote devnet up --dir idle --shards 8 --zones 1 --gateways 1 --epoch-ms 1000
sleep 680 && shardnote devnet down --dir idle
cargo run --release --example archive_growth -- idle/network.toml idle/data/gateway-0/archive # or idle/data/root-0/store
```

The bytes are those of keys and values, without the store's overhead or a gateway's light-wallet tables. The example prunes a copy as if
every block were old; a store also holds its last 2 days whole.

| Role | Blocks / epochs | Bytes per epoch, whole | Pruned | GB a year, whole | Pruned |
|---|---|---|---|---|---|
| Shard node | 512 / 479 | 1,784 | 79 | 56.3 | 2.5 |
| Zone node, 8 shards | 1,024 / 585 | 9,265 | 108 | 292.2 | 3.4 |
| Root node, 1 zone | 512 / 508 | 2,475 | 54 | 78.1 | 1.7 |
| Gateway, the sum of the 10 chains | | 26,136 | 804 | 824 | 25 |

## The gain of each step

Bytes per block for heights 257 to 512 of that run, without the chain's own certificates. Each row adds to the one above; a temporary
copy of `encode_pack` switched the steps off. The last column is no run of nodes: it is the root of the in-memory test ledger, with 64
shards in 8 zones. Its blocks are more regular, and with 8 shards it packs to 37 bytes where the real root needs 48.

| Step | Shard | Zone | Root | Root of 64 shards |
|---|---|---|---|---|
| The whole block | 891 | 4,143 | 1,754 | 12,672 |
| Pruned body | 287 | 646 | 779 | 4,097 |
| zstd over 256 blocks | 143 | 148 | 188 | 265 |
| Without the parent and body digests, which are recomputed | 80 | 113 | 124 | 198 |
| Each row as its difference from the previous one | 76 | 98 | 101 | 192 |
| Transposed | 70 | 90 | 80 | 72 |
| Without the state digest (8402dee) | 70 | 55 | 48 | 38 |

A shard's state digest depends on its entries, so it stays. That digest and the one of the mint are 64 of a shard's 70 bytes.

## What went wrong

- The first packs stored the state digests of zones and the root, although they follow from the statuses in the same block.
- A segment's byte limit counted the decoded bodies, so a wallet's read of 64-shard epochs decoded each pack about 10 times, at 300 µs
  a block. fa7583c serves a pack in one segment and decodes it by columns; its message gives 60 µs for both together.
- Consensus could serve a pruned block to a peer, whose decoder refuses one and who would then block the sender (b427120).
