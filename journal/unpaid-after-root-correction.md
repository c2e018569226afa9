# An `unpaid` invoice turned `paid` after a correction of the root

**Found** by a model that reviewed the code. Another reproduced it on real processes, with a root that booted 300 s behind, and with
one that was 30 epochs ahead and was then corrected. The shop had taken cash meanwhile, so the customer paid twice.

**Cause.** Rule MASK-2 compared a batch only with the seal's own timestamp, so a correction made old batches acceptable again. A wallet
also trusted a root that was ahead as soon as its own shard had passed the anchor window.

**Fix.** Rule MASK-4: the root keeps its old clock for each shard until that shard has minted the correction. A lasting maximum would
refund everything for a year after a clock error of a year, and a shard's timestamps cannot tell which batches precede the correction.
A wallet needs both its shard and the root to be `refund_timeout` past the anchor window.

The rule needs block version 3. The root switches to it with its first correction, so histories of earlier releases execute as before,
and their programs can read a network that has had none.

A first version refused a correction of version 2 during certification. A model that tested it stopped a root of 5 old and 5 new nodes for
good: the old ones had voted to finalize the block. Nodes now withhold only the notarize vote.

**Tests.** `a_correction_of_the_root_does_not_revive_an_expired_batch`, `a_correction_without_rule_mask_4_loses_only_the_notarize_vote`,
`unpaid_invoice_stays_unpaid_after_a_correction_of_the_root` and `root_that_is_ahead_does_not_make_an_invoice_unpaid_early`.

**Cost.** Release 0.2.0 cannot read the root's blocks from its first correction on. After a correction of more than 10 epochs, transfers are
refunded for about 2 more epochs.

## If the customer's shard goes back too

A test then showed a light wallet paying the `unpaid` invoice. A scan wallet refuses, because the shard is stale by its clock. A light wallet
ignored its clock, and now refuses with `stale` an invoice whose outcome is final by that clock
(`unpaid_invoice_is_not_paid_when_all_chains_go_back`). The cost: a phone whose clock is more than 130 epochs past an invoice's expiry
needs `--allow-delay` to pay it.

An expiry is a time, so no fix is possible if the customer's clock goes back as well: the payer then sees what it would see after a correction of
clocks that were ahead. `unpaid_invoice_is_not_paid_when_the_payers_clock_goes_back_too` requires that failure.
