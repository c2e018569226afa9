# A damaged tip made `backup` discard the intact increments after it

A model that tested the changes after 0.4.0 stopped the root, settled a payment within a shard, and damaged the root's last blocks in the backup.
`backup --from` with a surviving root node exited with 0, but continued before the damage, so the restore lost the payment.

**Cause.** The recorder treated a tip whose header it could not read as abandoned. It wrote an increment that continued an earlier one, and the
scrub then skipped the damaged increment and all intact later ones.

**Fix.** The recorder fetches that header from the sources and checks it against the manifest's digest, and the scrub repairs the file. It
continues an earlier increment only if a source has a later certified block of another branch with a record. Otherwise it keeps the tip: for
the root it fails before it writes, and for another chain it reports the failure.

**Test.** `keeps_the_increments_after_a_damaged_tip`, `a_damaged_tip_that_no_source_supplies_changes_no_increment` and
`continues_before_a_damaged_tip_that_a_record_has_abandoned`.

**Cost.** `backup` does not start while the root's tip is damaged and no source supplies it. The sources are asked one after another, so a
slow one can delay an increment while a tip is damaged.
