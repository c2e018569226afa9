# Growing a running network

## Problem

The genesis fixed the shards and zones. A network that outgrew them had to start again with a new id, and every member with a new address.
Every crate reads the topology from one `Arc<Genesis>`. [docs/growth.md](../docs/growth.md) has the procedure, and
[docs/protocol.md](../docs/protocol.md#configurations) the rules.

## Options

| Question | Built | Rejected |
|---|---|---|
| Where a process keeps configurations | An append-only list inside `Genesis`. It accepts only what the root certified, and a lookup takes no lock | A new type in place of `Genesis`. It changes a signature in every crate, for lookups whose answers never change once they exist |
| How a process changes | It connects to new neighbors and follows new chains while it runs | A restart at each configuration. All seats of a committee would restart at the same block |
| Where the root records it | In the header, so the block's certificate proves it to anyone | In the body. Zones and wallets hold only the root's headers |
| How a wallet learns it | It downloads each configuration when a stamp is later than its own | A shard count in the stamp. It gives no weights, and no keys for the headers of a new shard |
| When a new shard counts | Once the root has recorded its first mint | At once. A shard whose nodes are not started would stop every wallet's sync and fail every health check |

The shared list has one hazard: it can grow during the execution of a block. So execution takes membership from the chain's state, and only keys
and parents from the list, which are the same in every configuration that has them. A node that lacks a configuration gives no verdict on a block
that needs it (`ConfigurationError::Unknown`), and downloads it. The simulation's checker freezes its own copy, so it cannot learn from the nodes that it checks.

`Change` has only the variants that work end to end. A proposal cannot express another change.

## Evidence

All at optimization level 2, on a machine that other builds shared.

- The devnet test `growth::` grows a network with 3 nodes of each old committee down. Scan and light wallets with the original network file
  pay members of the new shards, a zone's node starts again from an empty directory, and the audit passes.
- The simulation adds chains among its other faults in every second group of 48 seeds. The added shards have no members there.
- With 3 s epochs, separate gateway roles and 2 ingest partitions, `devnet grow` from 2 to 4 shards took 17.9 s, until the new shards were active.
- `shardnote-bench load --shards 2 --zones 1 --rate 300 --seconds 70`, with 1 s epochs and 3 nodes of each of the 4 committees killed after 5 s.
  `devnet grow --shards 6 --zones 2` ran from about 13 s to 32 s. In one run, all 21,000 transfers settled, none was refused, and the checker found nothing.
  The slowest took 1,970 ms in the windows of the growth, and 2,964 ms half a minute later, at a load average of about 250. All were between the old shards.

## A restore can undo a configuration

That is the one case in which the append-only list is wrong, because the root may then record another configuration with the same number.

- Nodes that were restored with the later network file stored the undone configuration, and the root's recovery waited for a shard that did not exist.
  `restore` now refuses such a file.
- An audit reported the new configuration as a violation. The first fix restarted it with a new `Genesis` after a record that abandoned a verified
  block. That missed a network file with the undone configuration, and an audit that had learned it from a gateway's tip.
  Now every configuration is provisional until the audit has executed its root block. A conflict there stores the recorded one and resumes with a
  new `Genesis`, and a zone block with another stamp waits for the root's audit. Learning only from executed root blocks was rejected:
  `--shard` needs an added shard's zone at the start, and the file's key changes of added chains would be lost.

## A pending chain can be recovered

After the loss of every disk, an added chain without a block in the backup had no base for a record. Its nodes needed `node --initialize`, and could
then sign twice in a view. The cause was wider: a shard reached block version 4, which has the recovery fields, only with its first mint. So a pending
shard could neither apply a record nor accept the root's, even with intact disks.

| Option | Result |
|---|---|
| A record of the root that retires the chains which it has never cited | Not built. It needs a new rule in every verifier, and chains that can be removed |
| Block 0 of an added chain has version 4, and can be the base of a record | Built. An added chain has no older blocks to stay compatible with, and it takes the ordinary steps |

## Not built

- Changes of the fee, a treasury key, the gateway operators and the protocol version. Each needs a rule for the transactions in flight at the change.
- The load generator places no members on added shards.
- Not tested: the web wallet across a growth, and more than 6 shards.
- `wallet create --shard PENDING` reports unreachable gateways. A wallet whose network file has an undone configuration prints a lag of `u64::MAX`.

## Details as of release 0.4.0

| Program | Learns it | Stores it |
|---|---|---|
| Node | From the root's header that records it, or from its parent's or its own committee. A zone or the root then connects to its new children | In the data directory |
| Gateway | From that header or a node of the root, and follows the new chains. Serving and sync processes ask their ingest processes | In the archive |
| Wallet, `status` | From its gateway, when a response has a later stamp. The request does not depend on any payee | In the wallet |
| Audit | Like a wallet, or from the root's blocks. It audits a new chain from block 0 once another chain cites it | In `--state-dir` |
| Backup | Like a wallet. It saves a new chain from its first block | In its `network.toml`, which a restore needs |

An ingest process with `followed_shards` also follows each added shard whose index, modulo the number of shards at genesis, it lists.
So an operator's partitions keep covering all shards. Any other gateway with `followed_shards` follows no added shard.
