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

## Details as of release 0.4.0

### Pruning

Zones copy the outputs and certificates of their shards, the root copies zone headers, and each shard copies the root's certificates.
A pruned range drops these copies, and keeps one certificate for each frame.

| Block | After pruning |
|---|---|
| Shard block with a transaction | Whole |
| Other shard block | The header, and the digest of its mint |
| Zone block | The header, which lists its batches and the shard statuses |
| Root block | The header, the decisions and the root's state |
| With a key change or an invalid certificate inside, or dated in the future | Whole |

A range is pruned once all of these hold (rule PRUNE-2):

1. Its last block is 176,400 epochs (2 days and 1 hour) old, both by the local clock and by the newest block's timestamp.
2. The root has run for that long since, by the active time in its seals. One seal adds at most 2 epochs to it, so no clock step and no
   timestamp can shorten this.
3. On a zone, each shard with a batch in the range has minted for that long since. So a zone keeps the outputs of a shard that is cut off.
4. At least 256 later blocks exist.

Wallets read the same bytes afterwards: a gateway takes the outputs of a pruned epoch from the shards' blocks.
audit.md describes what a pruned block still proves. A node that is behind the pruned heights of its peers
installs a snapshot.

### Pruned blocks

Every block stays whole for the retention period of 172,800 epochs (2 days). After 3,600 more, a margin for slow clocks, archives
drop the reports and the mint from each block that has no transaction.
The audit still executes such a block and checks its whole header, and it computes each accept mask and the receipt tree again. It
compares each batch, status and seal that the block adopted with the cited chain's own block, which takes the place of the dropped
certificate (rules PRUNE-1 to PRUNE-3). `pruned_block_count` in `chains` counts these blocks.

A pruned block cannot hide a payment or any other change of state. It can hide a fault that changed no state:

| Fault in a block | Found after the block is pruned |
|---|---|
| A wrong balance total, tree, anchor, seal, status, accept mask or state digest | Yes |
| A skipped or repeated batch | Yes |
| A batch, status or seal that the cited chain never had | Yes, if that chain is audited too |
| An invalid certificate of a header that is final anyway | If the source is honest, because honest archives keep that block whole |
| A report or mint that differs from what the block adopted, or that cites a forked header with the same batch, status or seal | No |

Nodes, gateways and the audit refuse a pruned block that is younger than the retention period by their own clock, and try another
source. `--until-ms` does not change that clock. So no source can strip a certificate from recent history, and an audit checks every
byte of the last 2 days. It accepts an older block in either form.

For audits more than 2 days apart, run a gateway with `keep_whole_blocks = true` (gateway.md) and pass it with
`--gateway`. It prunes nothing and refuses a pruned block of any age. `pruned_block_count` is 0 if the audit saw every byte.

- Such a gateway cannot fetch heights that all nodes have pruned. They stay a gap, it does not become ready, and the log has
  `the block at height=N is pruned, and keep_whole_blocks=true`. So start it within 2 days of the genesis, and never stop it for longer.
- On an older network, or after a longer stop, let it catch up without the setting and then turn the setting on. The blocks that
  were pruned by then stay pruned, and all later ones stay whole.
