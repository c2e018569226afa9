# The block fetcher

**Problem.** The follower chose its sources by hedges, races, trials, stripes and fallbacks, interleaved with Tokio and gRPC calls. Only tests
in real time reached those rules, so none could state a delay.

**Decision.** `history::fetcher::BlockFetcher` holds the same rules as a state machine: events and the time go in, and `Open` and `Close` come
out. The follower keeps verification, replay and checkpoints. No rule was changed, and the follower's tests pass unchanged.

Seven tests against modelled sources take 0.1 s together. They show what the old tests could not: in 270 combinations of three dead, silent or
forging nodes, no block is half an epoch late, and a slow link carries a block of 2 MiB less than 1.1 times.

**Not done.** The four other mechanisms remain. The backfill and a node's recovery fetch ranges from several sources at once, which needs a
second kind of command. The audit and the scan poll gateways; [continuous-audit.md](continuous-audit.md) says why the audit still does.
