# Bugs: key changes

## An approved and abandoned key change could be recorded

- **Found by** a model that reviewed the safety of key changes.
- **Symptom.** The holder of the new key replaces its seat's signature in a real certificate, and one faulty node passes that on. The parent recorded the change in its state for good, and then refused every certificate with the committee's real next change.
- **Cause.** No vote names the keys in use, and a node adopted a change from any certificate that its key had signed.
- **Fix, for nodes.** A certificate's last change needs 4 announcers, of its committee, of the node's own or of its parent. A voter refuses a block that carries a change which it does not know. A change with an approved successor needs none, because its approvers have applied it; without that, a parent that had missed 7 changes would have too few announcers. Both rules are local, so no format changes, and nodes of 0.2.0 already announce.
- **Tests.** `a_parent_records_no_change_that_only_three_nodes_have_applied`, `an_abandoned_change_does_not_block_the_next_one_on_a_node`, `a_node_learns_all_but_the_last_change_from_certificates`, `a_shard_adopts_a_change_of_the_root_from_its_zone_but_not_the_reverse`.
- **Cost.** A certificate with a new key waits for the announcements, which take up to one epoch for each tier; not measured. A committee of which fewer than 4 nodes know its last change needs the current network file.

### Still open

- Gateways, wallets and the audit receive no announcements, and still learn from a certificate (`an_abandoned_change_does_not_block_the_next_one`). Their network file overrides what they have learned.
- A node of 0.2.0 announces what it has learned from a certificate, and 3 faulty nodes make that 4.
- An approval signs the keys before it and not their first views. So a node that has missed two changes can be given an abandoned variant of the first that has the same key.
- A replaced key stays valid for 2^20 blocks (`a_replaced_key_is_refused_soon_after_a_quorum_has_applied_its_change`).

### Why not the header field

[safety-review.md](../safety-review.md) proposed that a header names its committee's last change. That was worked through and not built.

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

## `committee propose` and `approve` ignored the private authority

- **Found by** a model that fixed the same mistake in `status`, by reading.
- **Symptom.** Nodes behind a private certificate authority counted as stopped. So `propose` failed, or took a running node for stopped and chose a first view in which its old key could vote.
- **Cause.** `fetch_node_status` created its own default options.
- **Fix.** Its caller passes them, and both commands take `--ca-certificate` and `SHARDNOTE_CA_CERTIFICATE`.
- **Test.** `the_manual_leads_to_a_light_payment`.
- **Cost.** None.

## Approvals omitted the addresses, and an invalid one was counted

- **Found by** a model that reviewed the code, and one that tested key changes.
- **Symptom.** `apply` stored addresses that were edited after the approvals. `approve` reported 7 approvals although one was made with a stale network file, and `apply` then failed.
- **Cause.** The signed message had only the key and the view, and `approve` counted signatures without verifying them.
- **Fix.** An approver also signs both addresses, in a second signature that stays in the proposal file. Both commands show the addresses, count only approvals whose two signatures are valid, and name the seats of the others.
- **Test.** `only_current_approvals_of_the_same_addresses_count`.
- **Cost.** Proposals have format version 2. The first fix refused those of earlier releases, which the format fixtures caught. [proposal-downgrade](key-changes.md#a-proposal-that-was-edited-to-format-version-1-had-unsigned-addresses) says how they apply. Blocks and network files are unchanged.
- **Regression.** A model that tested the fix found that `approve` reported 1 approval after an edit of the address, although 8 still bound the committee. `approval_count` now counts by rule SEAT-1, and `address_approval_count` what `apply` uses.

## Four key changes without a restart invalidated real blocks

- **Found by** a model that tested the operator's tools.
- **Symptom.** Operators applied 4 changes to the network file, and restarted the nodes only after the first views. The chain then halted, or a new node refused 31 real blocks.
- **Cause.** The running nodes kept signing with 4 replaced keys, which rule SEAT-6 takes for a forgery. No command checked for that.
- **Fix.** `propose` and `approve` ask the nodes for their changes, and refuse a further one unless 4 nodes of other seats have one of the last 3. Then no quorum runs without them.
- **First fix.** It refused only if 7 nodes answered without the changes. A model that tested it passed it with new addresses and one stopped node: the old nodes of moved seats are never asked, and silence counted as a restart.
- **Rejected.** Accepting such blocks: a verifier cannot tell them from those of a thief with the old keys.
- **Test.** `a_fourth_change_waits_until_no_quorum_runs_without_the_first`.
- **Cost.** From the fourth change on, both commands wait up to 3 s for silent nodes. An offline signer, or a committee with fewer than 4 running nodes, needs `--assume-restarted`.
- **Still open.** If the proposer and all 7 approvers are offline and declare a restart that has not happened, or use release 0.2.0, nothing refuses the change. An offline machine has no way to check it. Blocks that were signed that way stay invalid.

## A node that missed a key change blocked its peers and panicked

- **Found by** two models, of which one tested the operator's procedures and one reviewed the code. A node with an old network file
  reported `no_quorum` once the new key signed, and after a restart panicked in a loop with `floor finalization must verify`.
- **Cause.** Recovery verified certificates with the changes that it had learned, and consensus only with those of the network file.
- **Fix.** Consensus uses the learned changes, and restarts when the node learns another. A node does not vote while its head needs an
  unknown change or its own key is replaced, and logs that. It blocks the sender of an invalid message only after 4 epochs, so that a
  correct sender can first announce the change.
- **Test.** `nodes_that_have_missed_a_change_of_their_committee_learn_it_and_vote` in `crates/node/tests/cluster/key_change.rs`.
- **Cost.** A Byzantine member is blocked after 4 epochs instead of at once. A change now takes effect on all nodes once 4 have it.

## `committee propose` accepted a past view and replaced any file

Found by a model that tested the operator's tools. Without access to the nodes it accepted any first view, and 4 such changes made the
history unverifiable. It also replaced an approved proposal, a node key or the network file.

**Cause.** An unknown current view counted as 0, and the output path was not checked.

**Fix.** An unknown view requires `--current-view`. Only a proposal without approvals, or an applied one, is replaced.

**Test.** `a_proposal_needs_the_current_view_and_replaces_no_other_file`.

**Cost.** A machine that reaches no node needs `--current-view`.

## A proposal that was edited to format version 1 had unsigned addresses

- **Found by** a model that read the fix of [key-change-approvals](key-changes.md#approvals-omitted-the-addresses-and-an-invalid-one-was-counted).
- **Symptom.** Whoever passed a proposal on could set `format_version = 1` and other addresses. `apply` stored them, and printed a warning afterwards.
- **Cause.** The approvals that verifiers check are the same in both versions, so an edited file equals one of 0.2.0.
- **Fix.** `apply` takes no address from a file of version 1 alone. The operator states both, and the file must agree. `approve` reports 0 approvals of such a file's addresses.
- **Rejected.** Signing the version in the approvals: no verifier of 0.2.0 would accept the change. Refusing version 1: a change that some nodes have applied must be completed.
- **Test.** `only_current_approvals_of_the_same_addresses_count`.
- **Cost.** A proposal of an earlier release needs `--peer-address` and `--api-url`.

## The manual had no way to replace 3 lost keys

- **Found by** a model that tested the operator's tools.
- **Symptom.** The manual required `--safe-to-stop` before each restart, and that check refused all 7.
- **Cause.** A node reads its network file only at its start, and the quorum needs every remaining node.
- **Fix.** The manual says to restart without the check. No code changed.
- **Test.** None. The tester's 2 runs without the check replaced the keys.
- **Cost.** The chain pauses during the restart.

## A shard that knew no key of its zone received no seals

- **Found by** a model that reviewed the fix of key changes.
- **Symptom.** A committee that had missed the replacement of 7 or more keys of its parent refused those nodes for good.
- **Cause.** It learned changes only from 4 announcers, whose connections it accepts only by known keys. A shard's state cites no certificate of its zone.
- **Fix.** After 10 epochs without a seal, a node verifies the parent's newest block on a gateway, and learns the changes that its certificate needs.
- **Test.** `a_committee_that_knows_no_key_of_its_parent_learns_them_from_a_gateway`.
- **Cost.** While the root is stopped, each zone or shard node sends one gateway two requests in every 10 epochs.

## Wipes after key changes stopped settlement

- **Found by** a model that tested the operator's procedures. A shard replaced its 10 keys, and the zone's nodes, with their old network
  file, were then wiped in turn. All nodes were ready, but the root certified no further block of the shard.
- **Cause.** A node learned a neighbor's changes only from that committee, whose new keys it refused.
- **Fix.** Nodes announce the changes of adjacent chains to their own committee, and 4 announcements suffice. A node also accepts the
  keys that its chain's state has recorded, so a parent recovers when none of its nodes has the changes.
- **Tests.** `a_wiped_node_learns_the_key_changes_of_a_neighbor_from_its_own_committee` (`cluster`) and
  `a_parent_accepts_the_keys_that_its_state_has_recorded` (`services`).
- **Cost.** In each epoch, one small message to each member for each adjacent committee that has changed.
- **Limit.** No chain records its parent zone's keys, nor a zone the root's. If all 10 nodes lose them at once, they need a current file.
