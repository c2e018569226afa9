# One assessment of health

## Problem

Four places decided health, each by its own rule, and a node's rule was its phase. With 3 nodes cut off from their peers for 30
epochs, a review got 200 from `/ready`, 10/10 from `shardnote status` and no log line. The guide then allowed a restart of a fourth
node, which stopped the shard. With every process down no alert paged, because each paging rule read a gateway's metric.

## Decisions

A pure crate now turns observations into problems, and everything else renders them. Nothing here was chosen by measurement.

| Question | Rejected | Chosen |
|---|---|---|
| Does overload fail `/serving`? | Yes: a load balancer would move the load to the remaining gateways, and the shard is the bottleneck | A warning, which pages if all gateways report it |
| Does one stalled chain fail a gateway? | Yes: all gateways would leave service together | Only if most chains stall, or if the gateway is behind a certified tip |
| Does a node that is not serving refuse requests? | Yes: gateways could not read a stalled chain's last blocks | Its phase alone decides that, as before |
| Which refusals count? | All: anyone could make a node unhealthy, and payrolls are throttled by design | Retail payments, and on nodes only those from operators |
| When is a node safe to stop? | When 7 others vote: they may need this node to reach a quorum | When 7 others form a connected quorum |
| Is a timestamp from the future recent? | Yes, as before: such a block never ages. A test even relied on that | No, beyond 5 epochs |
| What does a gateway do with a second certified history? | Follow it: the archive may be the only copy of the first | Stop following, and fail both probes |
| When does the root's backlog page? | When it grows: it also grows with the load | When it exceeds what the root decides in 10 s |

## Limits

Nodes report their own state, so a Byzantine node can make a stop look safe. Thresholds for block age do not back off: a chain
that needs over 5 epochs for a block counts as stalled.
