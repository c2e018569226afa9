# Every start may be a rollback

## Problem

Four machines of a shard were restored from snapshots, logs included, while three peers were down and three were stale. Each restored node
found a self-consistent log, and none of the 6 peers that answered held a later vote. All four signed second blocks in old views, and a
settled 25.00 became 0.00. A gateway and the zone had the lost blocks the whole time.

The old rule trusted a log unless something contradicted it. Each earlier fix had added one more source of contradiction: the store, the
peers' memory, then the peers' stores.

## Options

| Option | Finding |
|---|---|
| Import the gateways' blocks before voting | Prevents that one fork. A vote that no certificate holds yet is still repeated |
| Treat every start as a lost log | Safe, but a restart of 4 nodes halts the chain |
| Store the last view outside the machine before each vote | Puts another service on the voting path |
| Require 8 witnesses | Always covers one rollback beside 3 Byzantine nodes, but a restart with 3 nodes down halts the chain |
| **Bound the earlier votes by the witnesses' certificates, and only nullify up to the bound** | **Chosen** (rules START-1 and START-2) |

An exhaustive model of 4 nodes confirms the limit of `w - 4` false witnesses. It finds a fork with one more false witness, with a trusted
log, with the bound `c + 1`, and without the statements before a nullify vote. It has no lost logs, timeouts or other chains.

Certificates replace the claimed views of the old rejoin. Nobody can inflate them, so the second bound from 4 leaders' proposals is gone.

## What the model did not show

- **Simplex does not sync a refused vote.** After `sign` returns nothing, its next attempt counts as a retry, and skips the journal. The node
  therefore records and syncs a permitted nullify vote itself, and then ends simplex's retry sleep.
- **Running peers waited for their own timeouts.** A barred node nullifies only after the others have, and they end a view early only once
  4 have voted to. With timeouts backed off to 10 s, a restart of 4 nodes made no block in 30 s; the existing test allows 3 s. A request
  for a statement now tells the peer that its sender is barred, and counts for rule TIME-4.
- **Waiting for all statements lets one Byzantine witness halt a restart.** The node waits 2 epochs for those beyond 7, once for each start.
- **Those waits added up.** A witness stopped after it had testified, and nodes waited for it in different views, which stalled a shard for
  4.3 s in two simulations. A node now does not wait for a peer whose last status is 2 epochs old.
- **One node down would have cost every restart 2 epochs.** A peer that is past its own bound is a true witness even if it was rolled back, so
  7 of them end the wait.
- **A cited block cannot be required in the head.** After a power loss of all 10, only the logs have the last blocks, and only consensus
  replays them. A verified finalization raises the log's floor instead: the node signs nothing up to it, and needs no block for that.
- **A parent must show a certificate.** A claimed height from one Byzantine parent node would stop a start for good. Parents now store the
  certified header of each child's last report. A zone has the root's last seal in memory.

## Kept

Peers still return the last vote that they have received, from memory. That stops a key that runs twice, which no start rule covers. A
node that is shown to be rolled back is no witness, so 4 such nodes stop their chain even if all 10 answer: the other 6 share only 3
signers with a certificate, and those may be Byzantine.

## Simulation

A planted bug that ignores the start bound first showed in seed 44, after 20 seeds with rollbacks that missed it. A double vote needs a restored
leader that had already proposed in the forgotten view, and a certificate with a forgotten signature reveals every older copy. The fault
therefore restores the next leaders after a short stall, during a power loss of their peers. Drawn in every seed, the new faults displaced 5
rare kinds from the first 12 seeds, so only half of the seeds have them.

## Details as of release 0.4.0

A node cannot tell a restart from the restore of an old machine image, so it treats every start as one (rules START-1 and START-2).
A vote in view `v` needs a certificate of `v - 1`, whose 7 signers each hold one of `v - 2`. Any `w` witnesses include `w - 3` of those
signers. If one of them is correct and not rolled back, the node learns a view `c` of at least `v - 2`.

| Witnesses that answer | 7 | 8 | 9 | 10 |
|---|---|---|---|---|
| May be Byzantine or rolled back, the node itself included | 3 | 4 | 5 | 6 |

At most 3 may be Byzantine. Within this limit no correct node signs two blocks in one view, and a nullify vote after a forgotten finalize
vote causes no fork. Beyond it, a block is still safe if a gateway or the adjacent chain shows its certificate within the wait. The node
then signs nothing up to that view, and imports the gateways' blocks.

The limit prevents a fork, but not a halt. A node that sees a vote of its own that its log lacks treats that log as lost (rule LOG-6), and is
no witness. So restored machines count among the 3 failed nodes, and 4 or more can stop the chain until its operators recover it.

| Start | Cost |
|---|---|
| 7 peers are voting | One round trip. The node abstains in at most 2 views |
| All 10 nodes, and the gateways and the adjacent chain answer | One round trip. The chain nullifies 2 views |
| A member, a gateway or the adjacent chain is down, and fewer than 7 peers are voting | 2 epochs more |
| Fewer than 7 witnesses | The node follows its chain, serves its peers, and logs the silent ones every 10 epochs |

No rule can do the following:

- **Notice every rollback.** A node whose forgotten vote reached only unreachable peers sees what a restarted node sees. With 3 nodes down
  the latter must vote, so both do. Likewise a rollback of all 10 looks like a restart, unless another chain or a gateway shows a later block.
- **Prove that no later block existed** after 7 lost logs. Losing the last copy of a block can leave the same disks as never making it.
