# An approved and abandoned key change could be recorded

- **Found by** a model that reviewed the safety of key changes.
- **Symptom.** The holder of the new key replaces its seat's signature in a real certificate, and one faulty node passes that on. The parent recorded the change in its state for good, and then refused every certificate with the committee's real next change.
- **Cause.** No vote names the keys in use, and a node adopted a change from any certificate that its key had signed.
- **Fix, for nodes.** A certificate's last change needs 4 announcers, of its committee, of the node's own or of its parent. A voter refuses a block that carries a change which it does not know. A change with an approved successor needs none, because its approvers have applied it; without that, a parent that had missed 7 changes would have too few announcers. Both rules are local, so no format changes, and nodes of 0.2.0 already announce.
- **Tests.** `a_parent_records_no_change_that_only_three_nodes_have_applied`, `an_abandoned_change_does_not_block_the_next_one_on_a_node`, `a_node_learns_all_but_the_last_change_from_certificates`, `a_shard_adopts_a_change_of_the_root_from_its_zone_but_not_the_reverse`.
- **Cost.** A certificate with a new key waits for the announcements, which take up to one epoch for each tier; not measured. A committee of which fewer than 4 nodes know its last change needs the current network file.

## Still open

- Gateways, wallets and the audit receive no announcements, and still learn from a certificate (`an_abandoned_change_does_not_block_the_next_one`). Their network file overrides what they have learned.
- A node of 0.2.0 announces what it has learned from a certificate, and 3 faulty nodes make that 4.
- An approval signs the keys before it and not their first views. So a node that has missed two changes can be given an abandoned variant of the first that has the same key.
- A replaced key stays valid for 2^20 blocks (`a_replaced_key_is_refused_soon_after_a_quorum_has_applied_its_change`).

## Why not the header field

[safety-review.md](safety-review.md) proposed that a header names its committee's last change. That was worked through and not built.

Take two networks with the same approved change. In one it is applied, and a thief adds the old key's signature to real certificates. In
the other it is abandoned, and the holder adds the new key's. The nine other seats sign the same bytes in both, so a verifier that sees
only certificates gets the same input. It must refuse the old key in the first network and accept it in the second. No rule on today's
certificates can therefore fix both faults: the votes must differ. A verifier that has the change in its network file knows more, but
not whether a committee of 0.2.0 has stored certificates with the old key, and a parent cannot skip those blocks.

A voter of 0.2.0 gives no meaning to any field that it can decode, so its vote attests nothing, and a verifier of 0.2.0 refuses any other
header. A new version from the first block would stop all of them at once. A new version from the first key change would stop them then,
and would leave the change that is abandoned before it unprotected, unless approvals changed too, which 0.2.0 refuses as well. The
design needs an upgrade of every node, gateway and wallet first.

The same holds for a committee that is over 64 changes ahead: rule BLOCK-3 of 0.2.0 refuses every block that could cite it.
