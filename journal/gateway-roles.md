# Ingest, serving and sync

**Problem.** Every gateway machine followed all chains, recovered all tags and built all tables. At 20,400 transfers/s with mock nodes,
one process with all roles took 4.6 cores before its first wallet, and so did each further machine.

**Roofline.** A machine that only serves needs each output, its lookup key and its tree nodes: about 15 MB/s, or twice that from two copies.
Receiving and decoding that is about 0.1 cores. It measured 0.12.

## Options

| Option | Verdict |
|---|---|
| Serving machines keep an archive in memory, and follow ingest as they would a node | Least new code, but each still decodes proofs, hashes trees and recovers tags. Not built |
| Serving machines pass every read to ingest | Ingest then grows with the payments. Not built |
| A feed of derived data, a window of it in memory, and queries for anything older | **Chosen.** The window is only a cache, so a lost update, a restart or a checkpoint needs no protocol of its own |
| Subscribe to one copy and fail over | A paused copy costs a timeout on every payment. Receiving both costs bandwidth, and the 0.12 cores include it |

One process with all roles uses the same `Ledger`, with function calls for queries, so there is one read path to test.

The feed carries each shard block when it arrives, not each seal. Tags are thus recovered while the zone and the root still decide, and the
partitions need no coordination. A receiver joins the seal itself.

A sync process would have seen all wallets as one client, the own operator. Its entry queries could then have held the quota that its peers'
requests need. A header now names the original client by a random number.

## Results

All proofs are random bytes or simulated, except where noted. `docs/gateway-roles.md` has the method.

| Run | Payers per second on 1, 2 and 4 serving cores, three rounds each |
|---|---|
| First | 319, 690, 1,324; 307, 692, 1,288; 316, 677, 1,280 |
| Second, with the feed on its own thread | 320, 687, 1,352; 383, 703, 1,504; 393, 744, 1,535 |

The worst ratios within a round are 1.84 and 3.91. One process is slightly slower than half of two, probably because its samples follow the
dropped connections of four. The second run drifts upward by more than the runs differ, so it shows no gain of the thread; that change is
for an overload, which 96 payers for each core do not reach. A payer costs 2.3 to 2.8 core-ms. Waiting payees were not part of this load.

On real processes, with 5 operators of 2 serving, 2 ingest and 2 sync processes, 200 transfers/s and 8 member payments/s for 40 s, one
process was killed every 3 s and restarted 2 s later, 20 times in all. All 8,000 transfers settled, and all 320 payees saw their payment.
The payer's p99 was 1.5 s. The payee's was 4.8 s, with waits that poll the tables. A devnet test kills and pauses processes under real proofs.

## What it costs one process

`measure_ingest_rate` with an operator key, on 32 idle cores, alternately against 32a5df9.

| | Cores | Node to client, p50 | Peak memory |
|---|---|---|---|
| Before the split | 4.5, 4.6, 4.7 | 3.3 ms | 620 to 660 MB |
| The first version, two runs | 18.2, 17.3 | 11.2 ms | 770 to 830 MB |
| Now | 4.6, 4.5, 4.4 | 10.4 ms | 720 to 740 MB |

A wrong guess: a seal whose shard block is missing could query at once, and drop the query when the block arrives. Dropping a future does not
stop its blocking task. The mock nodes publish the root first, so each arriving shard block started another read that recovered all missing
tags from the zones' blocks. Every test passed. A seal now waits a quarter of an epoch for its blocks, and `recovered_tags_total` shows repeats.

The 7 ms remain: tags are now recovered before a block is published, which spares the seal that time. Catching up is unclear: 91,000 to 121,000
transfers/s, against 65,000 to 136,000 before.

## Fences

A wrong guess: collecting the votes once for each operator would be enough. With 64 busy shards the batches took the 0.6 spare cores of
ingest, and the serving processes fell up to 2.3 s behind, so syncs delayed payments. With at most 250 batches per second in each process,
they were at most 0.7 s behind on the same 4 saturated cores, and the fences per second rose from 143, 52 and 17 to 303, 234 and 244 for
1, 2 and 4 serving processes. Pacing by the followers' lag would remove the rest. It is not built; ingest needs a spare core instead.

## Not done

- The roles still call Tokio and gRPC directly, and the simulation does not run them. The block fetcher and the forwarder are free of I/O.
- Sync processes are replicas. They are not partitioned by span.

## Details as of release 0.4.0

For each new segment, ingest publishes the chain's state, the header proofs, the completed tree groups, each transaction's id, and each
batch's outputs, lookup keys and tree. Only a session of the own operator may subscribe. Receivers verify nothing, because wallets do.

A receiver subscribes to all copies at once and applies whichever update comes first. It keeps the blocks of the last 60 epochs, up to
256 MiB. Everything older is a query to ingest: old tree groups, which it caches, segments for scan wallets, and old seals for a new sync
process. So a serving process is ready as soon as it has connected.

| Event | Effect |
|---|---|
| An ingest process stops or pauses | The feed of its copy continues without a gap. A query goes to the next copy after a failure or 1/4 epoch, and first to that copy once the other is 1.5 epochs behind |
| Both copies of a partition stop | Members of its shards, and payees of any shard, need another operator. Its chains become `stalled` |
| A sync process stops or pauses | Its requests go to the next one, after a pause within 2.25 epochs |
| A serving process stops | Its wallets reconnect to another gateway of the network file. Nothing is lost, because it holds no state of its own |
| A receiver is 8,192 updates behind, which is 10 s at the peak | It subscribes again, and queries what it has missed, for 16 shards at once. Ingest keeps 64 MiB of lookup keys, so it recovers none of these tags again |
| A recovery abandons a block | A receiver that holds the block restarts. After any recovery of the root, a sync process moves its tables aside and builds them again |

All processes of an operator ask the same ingest process for a shard's read fences, so the nodes sign one
batch for all of them.
