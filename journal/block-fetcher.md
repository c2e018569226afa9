# The block fetcher

**Problem.** The follower chose its sources by hedges, races, trials, stripes and fallbacks, interleaved with Tokio and gRPC calls. Only tests
in real time reached those rules, so none could state a delay.

**Decision.** `history::fetcher::BlockFetcher` holds the same rules as a state machine: events and the time go in, and `Open` and `Close` come
out. The follower keeps verification, replay and checkpoints. No rule was changed, and the follower's tests pass unchanged.

Seven tests against modelled sources take 0.1 s together. They show what the old tests could not: in 270 combinations of three dead, silent or
forging nodes, no block is half an epoch late, and a slow link carries a block of 2 MiB less than 1.1 times.

**Not done.** The four other mechanisms remain. The backfill and a node's recovery fetch ranges from several sources at once, which needs a
second kind of command. The audit and the scan poll gateways; [continuous-audit.md](continuous-audit.md) says why the audit still does.

## Details as of release 0.4.0

Each chain has its own task, so an unreachable chain delays no other, and a gateway may start before the nodes. A block enters
the archive only after its certificate and body digest are verified.

| Event | Response |
|---|---|
| The source's connection fails | Another node is asked at once |
| No block for 1/8 epoch | One more node is asked, and so on up to 4, then one more per epoch. A stream stays open until its first reply, and then while it brings blocks that no other has brought |
| The source delivers blocks that are older than 1/2 epoch, or stays behind a certified head | It is raced against another node twice per epoch |
| Such an old block has 16 KiB or more | Each stream is spread over 4 connections to its node, and is raced every 2 epochs, until 10 epochs after the last block of that size |
| A block is older than 3 epochs | Each stream uses one connection, until the lag is below that and grows by 1/4 epoch again. A later release [measures stripes](bugs/backlog-on-one-connection.md) there |
| Several streams are in the middle of a segment | After 1/2 epoch only the fastest stays open. No further source is asked for 4 to 32 epochs, unless it slows down |
| No node streams a block for 2 epochs | Twice per epoch, the next gateway of the network file is asked too, and the history of the next node, which need not vote. For the root it also asks the next zone node |
| A source sends invalid data | It is left out for 30 epochs |
| A shard or its zone is unreachable | Compact epochs and tables take the outputs from the other one, after 1/4 epoch for a shard |
| A certified block contradicts the archive | The gateway stops following that chain, keeps its archive and fails its probes |
| Restart or power loss | The gateway resumes from its archive |
| The gateway is new, or more than 256 blocks behind a certified head | Once 4 nodes have proved its own newest block, it continues from that head, and backfills the older blocks |
| A stored block is damaged | It is corrected or fetched again, and all other blocks stay served |
| `data_directory/archive`, which holds each chain's newest state, is corrupt or returns `EIO` for a minute | It moves to `archive.corrupt`. The blocks are kept. The gateway replays them until a node serves a checkpoint that continues them, and a resume waits for that replay |
| The disk is full, or fails briefly | The gateway logs an error, answers only its probes and tries again every 2 s. It deletes nothing |

The gateway asks 4 nodes of each chain for their certified head at its start, and then one node in each epoch, in turn. A head includes
the chain's tree, so a new gateway serves new blocks, checkpoints and submissions at once. A read that needs an older block waits up to
3 epochs for the backfill and then fails with `NotFound`, as do light wallets' tables that are not built yet. The counts of transactions
and refunds on the status page leave out the blocks before such a head.

Old blocks are pruned as on a node.
performance.md has the growth per year.
