# A parent's return refused same-shard transfers

Found in a full-size run of 0.4.0. Same-shard transfers settled throughout the root's outage of 45 s, and about 62,000 transfers were refused
after it. A second run, with 32 shards, showed that the root seals that backlog in 5 s, at its limit of 131,072 outputs for a seal. After an
outage of 10 minutes, every payment would thus have been refused for a minute (derived).

**Cause.** A node cannot tell a same-shard transfer from another, so it refused all while a parent could not pass them within 2 s.

**Fix.** The anchor tells them apart. A wallet that sees a lag of 3 epochs refuses cross-shard payments (WALLET-3), and the node applies the same
rule to each of its blocks. A transaction that is anchored in such a block skips the parents' limits. A second limit, which starts at 1.25 times
the backlog and falls by half of what the root passes, makes every backlog end within 2.5 times its least duration.

| Rejected | Reason |
|---|---|
| No limit during a catch-up | A transaction from before the lag, or from a wallet that has not seen it, would be accepted, and then late or refunded |
| A flag in the submission | It changes two wire formats, and carries nothing that the anchor does not |
| Faster seals | Gateways already get 400,000 outputs/s from them, and a longer outage has a longer backlog at any speed |

**Test.** `the_backlog_of_a_zone_refuses_no_same_shard_transfer`, the same for the root, and
`catch_up_admits_lagging_anchors_up_to_half_of_the_capacity_and_ends`.

**Cost.** Cross-shard payments resume later, by the same-shard load's share of the capacity.

**A gap in that fix.** The first seal after the root's stall adds only 2 epochs of active time, so for about 0.7 s no wallet saw a lag. Transactions
that were anchored in those blocks were refused until the backlog had nearly passed. Wallets and nodes now also count the age of the root's record
of their own shard, by that shard's clock, from 6 epochs on. Nodes alone could not admit those anchors: a cross-shard transfer would then wait behind
the whole backlog, and could be refunded. `the_backlog_of_the_root_refuses_no_anchor_from_just_after_its_return` had 50 refusals before.

A run with 32 shards showed the other side of that gap: wallets accepted cross-shard payments for 5 s after the root's return, and 1,086 of them were refunded.
By reading, they kept the status of that first seal while their gateways worked on the backlog.
`payment_to_another_shard_is_refused_until_the_root_has_passed_its_backlog` covers a wallet with that status.
