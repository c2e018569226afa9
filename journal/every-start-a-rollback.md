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
