# An ingest process with half its CPU time delivered almost nothing

A known issue of 0.4.0, whose cause `measure_payers` showed: the serving process answered that it lacked the epoch that a shard had minted.

**Cause.** Each of 73 chains verified on a thread of its own, so each got an equal share. The root and the zones need more, so they fell behind the
shards, whose blocks are of no use without their seals. Fences then timed out after 5 epochs, and each failed query for a batch searched the zone's blocks.

**Fix.** Segments are verified by the time of their first block, one for each core. Fences that the process cannot reach are refused, and a query for a
batch that the zone has not reached fails without a read. [gateway-costs.md](../gateway-costs.md#overload) has the figures.

**Tests.** `the_oldest_block_gets_the_next_permit` and `refuses_at_once_only_after_a_timeout_under_overload` cover the decisions. Only the measurement
shows the failure.
