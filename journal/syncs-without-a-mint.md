# Syncs while a shard is not minted

**Problem.** A complete sync ended by downloading the blocks that its shard had not minted, the *tail*. At 64 shards and 20,000 transfers/s that grows by
about 370 KB/s while the root or the zone is down, and at full size such syncs took 40 to over 60 s. Each download also made ingest read, convert and encode
up to 1 MiB. A segment ended at the newest block and not at the checkpoint, so a slow sync downloaded more even on a healthy ledger.

**The limit.** A healthy tail has about 0.4 s of a shard, or 250 outputs. Their compact form has 70 KB. A private read cannot be smaller than its
answer of 19 note rows, which has 156 KB, and its operators must read every row once.

## Options

Only the chosen one was built. The other figures are derived.

| Option | Result |
|---|---|
| Cache aligned segments in the serving process | Saves ingest's work, but a minute still has 23 MB for each wallet |
| Search only the newest blocks | The sync would not be complete (LIGHT-6), so no fence could pass |
| Tables for every tail | One mechanism. But every healthy sync would show its shard to its peers, and cost 3 more calls, 185 KB and about 20 core-ms |
| Pages of 4,096 leaves, as in the receipt tree | Each checkpoint needs its own open page, which would have up to 100 MB |
| Pages of 16 leaves | The manifest grows by 160 KB in an hour, against 40 KB |
| A tag table for each aligned power of 2 | Up to 18 tables in an hour, each with two queries |
| Payer records in the feed or in the note rows | The feed would grow by three quarters, for the rare sync that finds another device's payment in the tail |
| **A download of up to 768 outputs, and otherwise the existing tables over pages of 64 local leaves** | Chosen |

## Decisions

- **The manifest names a shard's height.** That block determines the minted batches, so the tables are a function of the chain. Operators at other heights
  agree, a mint in the middle of a sync changes nothing, and nothing needs to expire on time.
- **The formats, checks, passes and queue are those of the minted tables.** Only the tree differs.
- **Tag tables start at the block's first unminted page, not at the wallet's.** All wallets share them. The two at the ends have at most 32 pages, because
  they change with each new and each minted page. The large ones between them change once in 32 pages.
- **Operators store a long tail's pages as it grows,** while the feed's blocks are in memory. A request builds at most 8 pages, so no client can name
  a long tail of the past. Copies of the open page have their own sixteenth of `table_cache_bytes`, or they would evict the windows.
- **A download has compact outputs under certified headers.** The feed has no nullifiers or payer records, so it cannot serve blocks. A header commits to
  the tags too, which the local tree does not. The download runs beside the queries of the minted tables.

## Download or query

`measure_tails`, one run on one core without proofs. A block has 62 outputs, and a shard 10 blocks in a second. The wallet finds nothing. The time covers the
wallet and all 4 passes, and the first sync of a block also one operator's build.

| Tail | Outputs | Download, derived | Queries | Calls | Core-ms: first; further syncs |
|---|---|---|---|---|---|
| 0.4 s | 248 | 74 KB | 185 KB | 3 | 10; 6 |
| 1.2 s | 744 | 221 KB | 191 KB | 3 | 11; 6 |
| 3 s | 1,860 | 553 KB | 205 KB | 3 | 12; 7 |
| 10 s | 6,200 | 1.8 MB | 270 KB | 5 | 14; 12 |
| 1 minute | 37,200 | 11 MB | 327 KB | 5 | 20; 16 |
| 10 minutes | 372,000 | 111 MB | 450 KB | 7 | 103; 99 |
| 1 hour | 2,232,000 | 663 MB | 575 KB | 6 | 472; 453 |

The bytes are equal at about 650 outputs. A download costs its operator one copy and no further round trip, and the wallet 12.6 ms for 768 tags. So the limit is a little higher.

## Result

One shard with 312 transfers/s and 5 gateways, as processes on 4 cores, with simulated proofs. Each cell is what `wallet sync` downloaded for a wallet
that had last synced before the load. Before is c4b2e562, and after is 746541bf. There was one run of each version for each stopped tier.

| | Before | After |
|---|---|---|
| Healthy, 10 syncs | 470 to 714 KB | 311 to 397 KB |
| 10 s without the root; the zone | 4.7; 4.7 MB | 566; 547 KB |
| 30 s | 11.8; 11.8 MB | 572; 540 KB |
| 60 s | 23.4; 23.4 MB | 582; 561 KB |
| That sync's duration | 11.8; 6.7 s | 1.7; 0.9 s |
| Its wallet's CPU time, with 0.2 s for the start | 2.3; 2.3 s | 0.2; 0.2 s |

The 4 cores were full, so healthy syncs took 1.2 to 2.8 s in both versions. On 8 cores the new one took 0.5 s, and 0.7 s at every time of the outage.

The scale model of the full-size failure limits each gateway to 400 KB/s, beside 3 new waits per second. After 30 s without the root, a sync of 0.4.0 had not
ended in 60 s. With the [tables for waits](tail-tables.md) too, it took 0.7 s in one run on 8 cores.

## What stands in the way

- A pass reads the whole tail, so an operator's time is linear in it: 0.11 core-s for each sync after an hour of the peak. Only wallets of one shard share a pass.
- The manifest and the selections are linear too, with about 70 KB for an hour of the peak.
- The open page holds up to 63 minted batches, which costs each operator about 4 ms for a short tail.
- No outage of more than a minute ran on real gateways, and none at full size.
