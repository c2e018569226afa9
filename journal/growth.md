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

## Not built

- Changes of the fee, a treasury key, the gateway operators and the protocol version. Each needs a rule for the transactions in flight at the change.
- The load generator places no members on added shards.
