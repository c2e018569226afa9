# A sync waited 3 to 15 epochs for a lost entry gateway

A model found it while deriving a sync's p99 during the loss of an operator, which is the entry gateway of one wallet in five. A new test then took 3.4 epochs.

**Cause.** A fence has 3 epochs, because a stalled shard delays it at every gateway, and a query has 15, because it can wait for passes. Neither could tell a
slow answer from a gateway that was gone.

**Fix.** Beside a slow call the wallet requests a checkpoint, and leaves a gateway that does not answer that either: after 1 epoch for a fence, as a payer does,
and after 5 for a query. The first checkpoint of a sync is hedged. An operator that has failed as an entry gateway also becomes the last peer.

**Tests.** `sync_does_not_wait_for_the_timeout_of_a_silent_entry_gateway` and `sync_leaves_an_entry_gateway_that_falls_silent_during_its_queries`.
**Cost.** One small call for each 0.5 epochs of a slow fence, and each 2 epochs of a slow query. On a link with a round trip above 0.5 epochs, a sync shows its address to a second operator.
