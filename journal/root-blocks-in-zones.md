# Zone nodes keep the root's recent blocks

**Problem.** If the root stopped after a seal that the shards had minted and no gateway had its block, no wallet could sync or pay, not
even within its shard. An anchor commits to the minted receipt root, and only the root's blocks hold its leaves. See
[last-blocks-of-a-stopped-chain](bugs/gateways.md#gateways-lacked-the-last-blocks-of-a-stopped-chain).

The remedy is on the path of every transfer between shards, so its delay mattered most.

## How the block reaches a zone node

| Option | Result |
|---|---|
| Relay the seal at once, and copy the block later | Not built. The root can stop between the two, which is the very case to cover |
| All four senders push the whole block with the seal | Not built. It is 13 MB/s from each root node at the peak (derived), and the seal waits behind the block |
| Pull the block when the seal arrives | Measured as "pull" |
| One sender pushes the proposal before its finalize vote; pull if that fails | Chosen, and measured as "push" |

The figures are the time from a submission to the timestamp of its mint, as p50 / p99 in ms, for three seeds of the scheduler. They
are from `run_traffic_under` in `crates/simulation/tests/overload.rs`: 4 shards, 1 zone, 80 transfers per second for 6 s, links of 5 ms,
simulated time and simulated proofs. A temporary switch selected the variant.

| Connections | Before | Pull | Push |
|---|---|---|---|
| Unlimited | 454 / 654, 474 / 664, 464 / 665 | 464 / 664, 454 / 664, 454 / 664 | 475 / 665, 443 / 664, 454 / 664 |
| 125 kB/s each | 620 / 801, 658 / 2,192, 618 / 897 | 733 / 2,382, 756 / 2,747, 710 / 1,474 | 624 / 823, 635 / 846, 624 / 847 |

A push costs nothing that these runs resolve. A pull costs 100 ms on slow connections, and its four copies of each block fill them. With a
push, a zone node holds a seal for 1 ms of simulated time, which is one switch of tasks; with three faulty senders, once for 22 to 27 ms.
The derived worst case of a transfer grew by that round trip, from 2,910 to 2,930 ms. Nothing was measured at the peak or on real links.

## Other decisions

- **The disk is not on the path.** The first design stored the block before it relayed the seal. The node now syncs while the seal
  travels on. A shard needs a whole round of consensus with its own syncs to mint it, and a zone has ten copies. A power loss of all
  zone nodes within one sync, while the root stays down and no gateway has the block, still blocks wallets.
- **A seal needs 32 blocks, not all.** After an outage of an hour a zone would otherwise download 1.4 GB before it settles anything. The
  backfill stops at 4,096 blocks, so a wiped node does not download two days of them. A gateway takes each block from any zone node.
- **A seal is relayed anyway once the root is an epoch further.** Before, a zone needed only headers from the root. Without this rule a
  link below 0.4 MB/s, or four senders without history, would stop settlement. The root was running then, so gateways could read the block.
- **All four senders are asked at once.** Steps of 40 ms, as for reports, would let three faulty senders break the bound of 3 epochs.
- **The store is a `History`**, which already has checksums, gaps and `GetFrame`. It gained the deletion of old ranges. The node's
  key-value store was rejected: its writes wait for the syncs of consensus, and damage there quarantines the state.

**Wrong guesses.** The test of faulty senders first assumed that a node's provider is the root node of its own index. The first seal after
a start is always pulled, so the provider is whichever answered first. It also assumed 12 ms for a round trip; switches of tasks make it 22.

## Details as of release 0.4.0

A wallet needs the leaves of the seal that its shard has minted, and only the root's blocks hold them. So zone nodes keep those blocks
(RELAY-1) and serve them through `GetFrame`. While the root is down, gateways fetch them there, and wallets sync and pay within their shard.

1. One root node pushes each proposal to a zone node before its finalize vote. The block thus usually arrives before its seal.
2. If a seal arrives without its block, the zone node asks each sender of that seal, and subscribes to the first that answers.
3. It relays the seal once it has the newest 32 blocks, and writes and syncs them meanwhile.
4. It relays a seal without them once another one is an epoch newer. A link that is too slow for whole blocks then delays settlement by 1
   to 2 epochs instead of stopping it, and `delivery_seals_without_blocks_total` rises.
5. After downtime it fetches the missing ones of the newest 4,096 blocks, up to 32 with each seal.

The blocks are in `root-blocks/` of the data directory: the newest 172,800, and at most 4 GiB plus one range of 1,024 blocks. A node whose
disk cannot take them logs a warning and still relays seals. The directory of a stopped node may be deleted.

At the peak the root's blocks need about 0.4 MB/s (derived) from one root node to each zone node. Wallets still wait for the root if no
gateway and no reachable zone node has a minted block.
