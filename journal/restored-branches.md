# Branches and cuts after a restore

## Which branch is the current one

Verifiers ordered branches by view. A restored network knows no record after its restore point, so two restores from one increment both choose the
first view 2^40. A third one, from the original branch, even has lower views than the branch that it replaces.

| Option | Verdict |
|---|---|
| Derive the first view from the time, as a multiple of 2^40 | Views would stay a total order for every verifier. But 2^24 first views must last for decades, so two restores within a minute still collide, one wrong clock uses them up, and the limit of 2,048 steps for each record is a ledger rule. Networks that 0.4.0 has restored twice would need the next option anyway |
| Follow any certified branch with another record | A gateway that still has the abandoned branch would switch the backup back and forth |
| **Another record's digest, and the later timestamp** | Built. The old nodes are stopped before a restore, so every block after the record's own is later than the abandoned ones |

The timestamp alone did not suffice beside a stale gateway. After going back, the stored tip is an ancestor of both branches, and whichever source answers
first extends it. So the backup remembers the digests of the undone records, and the audit compares each download with the newest proved tip.

A seeded test of restores from any earlier state, beside a stale source, found two more faults of the first version. A source's tip counted as reached once
a stale source had supplied as many blocks, so an offer is now dropped unverified only if it is also older than the stored tip. And a restore can continue
a branch that an earlier one has undone, so the digests are forgotten whenever the record changes.

### First views from the clock

Digests and timestamps repaired the backup and the audit. Testers then found the same comparison of views in fences, serving processes, a node's start,
a wallet's restore and a shard's mint, and a consensus certificate has no header whose record could be compared. So we returned to the first option. Its
objections all came from keeping multiples of 2^40, which served only to keep leaders from reaching a valid first view. Voters now refuse such a block
directly, and a first view is 256 times the Unix time in milliseconds.

| Concern | Answer |
|---|---|
| Two restores in quick succession | No chain has 256 views in a millisecond, so the later record abandons every earlier view |
| Records of 0.4.0 | They remain valid. Their first views are small multiples of 2^40, and the clock is at 419 of those |
| Integer limits | The limit of 2^51 views for one record lasts until 2248. Views stay exact in JSON numbers and in SQLite |
| Leaders | The rotation takes the view modulo 10, and may start anywhere |
| A wrong clock, or a proposer or node that lies | Signers refuse a view that is 60 s off, and the proposer ignores a claimed signature that is 30 s ahead. So only restores within about 2 minutes of each other can still be misordered, and then the digests and timestamps apply |

Comparing only digests was rejected as the whole fix: an undone branch with a further record looks like a descendant of the accepted one. A citing chain
does that comparison too, for networks that 0.4.0 has restored twice.

## A settled payment whose seal is lost

| Option | Verdict |
|---|---|
| Exempt the batches before a record from MASK-2 | It keeps the most payments. But the root restarts before its zones and shards, so MASK-1 and MASK-5 would need ledger time to stop until all have reported, with a bound for a shard that never returns. REQ-2 depends on that time, and it is a new block version for every wallet |
| Print which payments are refunded | A weaker promise |
| **Keep only batches that the root's restore point has decided** | Built. The payment is then undone on both sides, without a fee, and a repeated id pays it once |

The cut cannot wait for ever: while the root is down, payments within a shard are still saved, and a restore may lose only 10 s of them. So a batch without
any stored seal enters the cut after 3 epochs, which is the bound of settlement.

| What measures the 3 epochs | Verdict |
|---|---|
| The recorder's clock | Failed. It also advances after the loss of every node, so a `--follow` that kept running, or any later `--from`, admitted the last batches, which had settled |
| The newest stored block | Rejected. A survivor has later blocks, whose seals are lost |
| **The root's tip, or the newest block of the consistent cut while no stored block cites a missing seal** | Built. Idle chains make empty blocks, so this time advances during an outage and stops with a loss |
| The same, with `refund_timeout` instead of 3 epochs | Rejected, see below |

One case has no fix in the backup. During an outage, an increment at time T must hold the batches up to T - 7 s, because the next one follows 3 s later.
A root that returns accepts each batch for 10 epochs (MASK-2), so it can settle the batch of T - 7 s until T + 3 s. If every disk is lost just after
that, the restore either refunds the payment or has lost more than 10 s. Waiting would undo further saved payments after every loss during an outage,
and the payee would lack the money in both designs.

A second attempt built that wait. The settled payment was then undone instead of refunded, and a restore during an outage lost 13 s of saved
payments. `a_restore_during_an_outage_loses_at_most_ten_seconds` now guards the bound.

We had believed that the first option of the table above removes the case. It only reverses it. The same increment can precede a seal that settles a
batch and, if the root returns 1.5 s later, one that refunds it (`one_increment_precedes_both_a_settlement_and_a_refund`). The bound of 10 s puts that
batch in the restore point, and the restored root sees the same input after both histories. So any rule turns either a settled payment into a refunded
one, or a refunded one into a settled one, whose payer may have paid in cash meanwhile. Of the bound, a final settlement and a final refund, only two
can hold while the root decides a batch as soon as it gets it, and `refund_timeout` plus the backup's interval exceeds 10 s. The present choice costs
the payer a fee, and the payee nothing beyond what the loss of the last 3 s costs anyway.

| Design that escapes the argument | Why not |
|---|---|
| A `refund_timeout` of at most 5 epochs | It is fixed at genesis, and every outage of 5 s would refund transfers |
| The root announces its return, and decides only once backups have that block | A new block version, every outage lasts 5 s longer, and the ledger cannot know that a backup is current |

A third look confirmed the argument. The lost seal is always from the last increment's interval, so it lies inside the documented loss of 10 s, and
no money is created or destroyed. Shorter increments during an outage do not help: a root may accept a batch that is 10 epochs old, so a cut that waits for
that decision is over 10 s old at any interval.

A seal that cites a shard's block through a descendant has the same conflict. A record must keep that descendant, whose batch only the next seal decides.
If every seal does that, no cut but an ever older one has all its seals (`a_restore_point_has_no_unsealed_batch_if_seals_cite_descendants`).
