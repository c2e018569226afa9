# Votes that name their keys

This replaces the transitions and first views of [replaced-keys.md](replaced-keys.md), [abandoned-key-change](bugs/key-changes.md#an-approved-and-abandoned-key-change-could-be-recorded) and
[late-restart-after-key-changes](bugs/key-changes.md#four-key-changes-without-a-restart-invalidated-real-blocks). A model designed and tested it.

## Problem

No vote said under which keys it was cast, so anyone could combine it with a signature of another key of some seat. Each fix then guessed
from a view or a height which keys were in use, and each guess left a case:

- A replaced key counted for 2^20 more blocks.
- The holder of an approved but abandoned change could add its signature to a real certificate, and a gateway or wallet recorded the change.
- Four changes whose first views passed before the nodes restarted made real blocks invalid for good.
- A zone announced a change from its network file to the shard, which dropped a running voter and halted: 0 blocks in 30 epochs.

## Options

Only the last one was built. The findings on the others come from reasoning.

| Option | Finding |
|---|---|
| A header names the last change, and nodes refuse the old key once that block is final | A nullification has no header, and a halted chain could replace no key |
| A new simplex epoch for each change | Exact, but it also needs a final block, and the log assumes one sequence of views |
| **The namespace of a vote holds the id of the last change** | A certificate proves by itself that 7 seats use its keys. It needs no block |

A committee without changes keeps its namespace and format 1. So the upgrade leaves the logs of most networks as they are, and their
messages do not grow.

## Decisions

**All members switch at once.** Votes under different changes do not add up. If each node switched at its restart, the chain would halt
from the third restart to the fourth, and 3 faulty members could split the correct ones for good. So the announcements became Bracha's
reliable broadcast: repeat at 4, switch at 7. A node announces as soon as it learns something, not at its next epoch. Commonware blocks a
peer for a signature that it cannot verify, so four consensus channels carry the id and drop other messages.

**Only a change in effect leaves its committee.** The first plan was to announce to a child only what the parent's state has recorded.
That would still let 4 network files move the connections of the whole zone. Now no node vouches for a change that it has only read in a file.

**Refusing at once needs monotonic votes.** A verifier refuses a replaced key above the height of any certificate under its change. That would
refuse a real block if a node could finalize view 11 under the old change and then view 10 under the new one. So a node stores the change before it
votes, and signs no finalize vote below its last one. A certificate of 7 current keys under an earlier change stays valid, which costs no safety.
The first plan refused it too, but then one such report would stop a parent for good.

**A proved height replaces the first view.** The first view let a network file alone refuse stolen keys, but nobody could check it. Now the *next*
change records a height at which this one was in effect. The proposal carries that certificate, so an offline approver can verify it.
Without one the field is empty, and nothing is refused. The cost is that a file proves nothing about its last change.

**An unproved change can be displaced.** A certificate with another change in that position wins over the network file. A thief gains nothing
by this, because an unproved change refuses no key anyway.

**A legacy certificate teaches nothing.** Treating its last change as provisional needed a fourth state, and a flag that only nodes set. Learning
nothing needs neither, and the first certificate after the upgrade names all changes. For the same reason a block of version 4 carries
the changes of a legacy report without recording them. A server still lists the changes that its legacy certificates need.

**A block holds 2,048 changes instead of 64.** Recording a long list in parts would record changes that no vote has named yet. A leader can attach only
approved changes, so the higher limit gives a faulty one nothing.

## What failed

- The first build had a second kind of change, a recovery record that voids earlier votes. The recovery uses a jump of the view instead, so it was removed.
- The id on the consensus channels was first written with the encoder of stored values and read without it. Its version byte made every node drop
  every vote after the switch; 12 cluster tests caught that.

## Limits

- Until 4 correct members have switched, the old key, 3 faulty members and 3 correct ones can still form a certificate. The old key is a fourth fault then.
- Replacing 4 seats at once loses 4 logs, so the chain halts. No block becomes invalid.
- A gateway or wallet that release 0.3.0 has already misled about an abandoned change still needs the current network file.

## Details as of release 0.4.0

The steps are the same on a halted chain: the change takes effect once 7 nodes run, and the new one counts among them. Like every node
with an empty disk, the new one votes only after 7 others have finalized a block. So a chain halts while more than 3 seats are
down or wait for a new node, and needs a recovery if 4 have lost their logs or keys.

Only the committee itself needs the new network file. The others learn the change and store it (rules SEAT-4 to SEAT-8):

| Who | Learns it from | Then |
|---|---|---|
| Other nodes, also a wiped one or a member that has missed the change | The announcements of their neighbors and of their own committee, every epoch. After 10 epochs without a seal, also a gateway's newest block of the parent chain | Disconnect the old key, and accept the new node from any address. The first block that cites a block under the change records it |
| Gateways, wallets, the audit | The server of the first certificate under the change | Refuse the old key in every later block. Earlier blocks stay valid |

Limits:

- A new address is not announced. Two nodes that have both moved need a current network file to find each other, and a gateway
  counts a moved node as failed until it restarts with one.
- A stolen key counts as one of the 3 faulty members until the change is in effect on 4 correct nodes.
- A verifier that has not seen a change still accepts the replaced key; see operations.md.
- A committee has at most 16,384 changes, and at most 2,048 in a row without a cited block.
