# A new gateway refused the pruned blocks of a stopped zone

Found by an earlier review, and kept as an expected failure. A gateway that started while a zone was stopped never got past the zone's
first pruned batch, if its nodes had restarted.

**Cause.** Rule PRUNE-2 accepts such a block only below a certified header that shows enough later minting. The follower took that header
only from `GetHead`, which a node without a quorum does not answer.

**Fix.** Without a head, the follower asks each node for its height and for the frame at that height, and uses the highest header that verifies.

**Test.** `takes_the_pruned_blocks_of_a_stopped_zone`.
