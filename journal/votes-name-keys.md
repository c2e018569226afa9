# Votes that name their keys

## Problem

No vote said under which keys it was cast, so anyone could combine it with a signature of another key of some seat.

- A replaced key counted for 786,432 more blocks in its committee and 2^20 elsewhere. With 3 faulty members and the votes of 3 correct
  ones, it certified a block that the committee abandoned.
- The holder of an approved but abandoned change could add its signature to a real certificate, and a parent then recorded the change.
- A first view that was too great kept the seat from voting, and blocked the changes of other seats.

Tests reproduced all three before the fix: `a_replaced_key_completes_no_certificate_with_the_votes_of_the_new_committee`,
`the_holder_of_an_abandoned_change_cannot_make_a_verifier_record_it` and
`a_change_that_four_nodes_have_applied_takes_effect_on_all_at_any_first_view`. Their signatures are real, and they need no proofs.

## Options

Only the last one was built. The findings on the others come from reasoning.

| Option | Finding |
|---|---|
| A header names the chain's last change, and nodes refuse the old key once that block is final | The first plan. A nullification has no header, and nodes learn of a finalization at different times. A late node accepts a nullification with the old key and leaves the view, the others refuse it, and neither group has a quorum again |
| The same, with a fixed number of views before the refusal | It only makes that halt less likely, and keeps a transition |
| A new simplex epoch for each change | Exact, but the last block of an epoch needs its own certificate, and the log, the floor and the rejoin rules all assume one sequence of views |
| **The namespace of a vote holds the id of the last change** | A certificate is valid or invalid for everyone and for good, so no node must refuse one that another has accepted. The old key needs 3 correct votes under the old namespace, and there are no new ones once 4 of the 6 correct nodes have switched. Headers do not change |

Votes under different changes do not add up, so all nodes must switch at about the same time. The existing announcements became
Bracha's reliable broadcast: repeat at 4, switch at 7. A node then restarts its engine, which signs its nullify vote again under the
new namespace. Simplex passes no replayed vote to its batcher, so it cannot assemble a mixed certificate.

Commonware bans a peer for 30 s for a signature that it cannot verify, and a banned peer cannot announce a change. So four consensus
channels carry the change's id, and drop the messages of other ids. A committee without changes sends no extra byte.

The first version did not store which change was in effect, on the guess that a restarted node could vote under the old keys for an
epoch. In seed 8 of the simulation a whole committee restarted before its first new finalization. Its nodes resent a newer certificate
from their journals, and banned each other. A node that loses its store but keeps its log in that interval can still cause such a ban.

This deleted both transitions, the keys that depended on the view, the order and the correction of first views, and the options
`--first-view` and `--current-view`. Each node verifies one more signature for each finalization, to find its namespace.

## Limits

- The votes of release 0.1.0 name no change, so its blocks keep that release's rules (SEAT-5). The holder of an abandoned change whose
  first view is among those blocks can still mislead a verifier that reads them.
- Two different changes in one position, each started by a correct operator, can stop a committee until the files agree. `approve` now
  refuses the second; see the fourth review in [safety-review.md](safety-review.md).
- SEAT-6 refuses real history if 4 seats change in one step while their old keys vote. `propose` prevents that, but `approve` works
  offline and cannot detect an edited proposal.
- 4 replaced keys and 3 faulty members can still deceive a verifier that has seen none of the changes.
