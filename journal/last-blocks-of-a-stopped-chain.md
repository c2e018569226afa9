# Gateways lacked the last blocks of a stopped chain

- **Found by** models that tested outages and pruning.
- **Symptom.** A gateway that had missed the newest blocks of a chain that then stopped failed the wallets of healthy shards, while
  `/ready` was 200. After pruning, so did a new gateway that reached no node of one shard.
- **Cause.** Only the streams of voting nodes extended an archive. The backfill asks other gateways, but only below the archive's head.
- **Fix.** After 2 epochs without a streamed block, the follower also asks the other gateways, and the history of nodes that do not vote.
  `tables_behind` and `seal_missing` fail `/ready` while blocks are still missing. `no_block_stream` keeps a gateway that reaches only
  other gateways from `/serving`, since it cannot forward payments.
- **Tests.** `takes_the_last_blocks_of_a_stopped_chain_from_another_gateway`, `takes_the_last_blocks_of_a_stopped_chain_from_a_node_that_does_not_vote`,
  `takes_the_pruned_blocks_of_an_unreachable_shard_from_another_gateway`, `is_not_ready_without_a_seal_that_a_shard_has_minted`.
- **Cost.** Two requests to other gateways in each epoch for each stalled chain. Not measured.
- **Left open**, until [root-blocks-in-zones.md](root-blocks-in-zones.md). If no gateway has a root block that the shards have minted, and no root node answers, wallets wait for one root node
  (`root_outage_blocks_wallets`). A shard block holds only the seal, not the decisions that give the receipt tree its leaves, so the block
  cannot be rebuilt. Serving an older checkpoint would help only until its anchor expires.
  The wallet's verifier cannot avoid this: an anchor commits to the minted receipt root (TREE-3), and a path from a received note to
  that root needs the missing leaves. Two partial remedies were not built: a sync that continues over missing seals that add no leaf,
  and a gateway that derives the leaves from the zones' blocks and checks them against the minted seal.
