# The first mint after a long outage expires accepted transfers

Found by a model that tested 0.3.0. With 332 transfers/s and a zone that was down for 120 s, 171 accepted transfers expired at its return, and 9 were
refused as expired. That is about half a second of the load. They include same-shard transfers, which do not need the zone.

**Cause.** A shard without its zone mints nothing, so its blocks keep the ledger time of their last seal, while the root's advances. The next mint moves
the shard's ledger time by the whole outage. By ANCHOR-3, that expires every earlier anchor once the outage is longer than `anchor_window`.

**Fix.** Rule RELAY-2: while its zone relays nothing, a shard takes a seal from a gateway every 40 epochs. Its ledger time then never steps by more
than about two thirds of `anchor_window`. No consensus rule changes. The earlier options all tried to soften the step, and none to avoid it.

The first version compared a gateway's seal with the accepted record only by its view, and stored it as the zone's. A model that read it found that a
surviving gateway could thus have a seal of an undone branch minted after a second restore, and could hide the real seals after a first one. Such a seal is
now kept apart, and must name the accepted record (`a_shard_mints_no_seal_of_a_branch_that_a_restore_has_undone`).

**Test.** `the_first_mint_after_a_long_outage_expires_no_transfer`. Its nodes had no gateway, and now have one that serves the root's newest block.

**Cost.** While the root is down, each shard node asks every gateway for its status once in 40 epochs.

**What remains.** A step still expires the anchors that are older than the rest of the window, which is at least 38 epochs. If no gateway has had a
new seal either, the step is as long as before (`the_first_mint_after_a_long_outage_without_gateways_expires_no_transfer`).

| Rejected | Finding |
|---|---|
| The leader saves its pool before it mints | Under load the pool is never empty unless nodes refuse, and transactions that are still being proved expire anyway |
| The shard mints older seals first, in steps below `anchor_window` | A node keeps only the newest seal. Each step must last as long as a payer's confirmation, so an outage of an hour would delay cross-shard payments by minutes |
| ANCHOR-3 ignores such a jump | REQ-2 calls an invoice `unpaid` by that rule, so a payment could follow a final `unpaid` |
