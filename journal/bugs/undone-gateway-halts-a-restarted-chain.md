# A gateway with an undone branch made restarted nodes lose their logs

- **Found by** a model that tested the fix of [read fences](fence-passes-on-an-undone-branch.md). After a second restore, a surviving gateway ran while a
  chain restarted. Seven nodes marked their logs as lost, and the chain needed a third record.
- **Cause.** START-1 took the gateway's tip by its view. Both restores had the same first view, so its certificate showed a vote that the log lacked (LOG-6).
- **Fix.** A start ignores a block of a gateway or an adjacent chain if it has another record with the head's first view, or if the head replaces its branch
  by RESTART-4.
- **Test.** `a_gateway_with_an_undone_branch_makes_no_restarted_node_lose_its_log`.
- **Later.** [The same mistake](restores-share-views.md) was in a shard's mint, and in a member's testimony, which has no header.
