# Consensus

## Problem

73 committees of 10 must each finalize with 7 signatures that outsiders can check, fail over well within a 3 s promise, and
cost little when idle, because a development machine runs 40 to 730 nodes.

## Library

| Option | Finding |
|---|---|
| Commonware simplex with marshal | Measured in a prototype: proposal to finalization p50 13-17 ms, 8.3-9.5 ms of CPU and 18 syncs per block and node, failover 203-213 ms at a 180 ms leader timeout. Has a deterministic runtime. **Chosen** |
| The same with BLS multisignatures | 93-byte certificates instead of 494, but 1.4 ms to verify instead of 0.2, and 13 ms of CPU per block |
| Malachite | Read, not run. Needs no overlay, but we found no skipping of dead leaders and no deterministic runtime |

Marshal's `Deferred` wrapper makes each finalize vote follow verification and a sync of the block. With `Inline`, a signer
may rely on the notarization, and "saved" would not mean that 7 nodes checked the block.

## Pacing

Simplex has no idle state, so the leader timeout is both the failover time and the slowest view rate.

- Empty blocks at 10/s cost 8-9% of a core per node in the prototype. Rejected.
- A leader that waits out the timeout proposes, now and then, just as voters give up. The block is notarized but not
  finalized. Rejected without a measurement.
- **Chosen:** the leader waits 180 ms of the 250, then nullifies its own view, which voters follow at once. An idle node
  takes 3.7-4.0% of a core and 30-33 MiB (30 processes, 20 s, loaded machine). In the simulation, with 5 ms links, an
  idle shard saves a transaction in 43-53 ms (18 samples).

Three things that the first version got wrong:

1. **An idle zone made no blocks.** Only a finalization prunes the vote journal, so a zone without live shards would
   have added five views a second for ever. It now makes an empty block every 4 epochs.
2. **A backlog can stop a chain for good.** With the machine at a load average of 140, a shard at 313 transfers/s had
   stalls of 13-28 s in which leaders logged dropped proposals. Each leader put the whole backlog into one block, which
   then missed the timeout. That is inferred from the logs, and the overloaded run was not repeated. In a simulation that
   drops blocks above 250 kB, halving the limit with each leader timeout drained only 395 of 600 transactions in 8 s,
   because each success returned to the full size. The limit now also grows by at most a factor of 2 per block.
3. **A late seal costs a whole seal interval.** A shard repairs an unfinalized block with a descendant 60 ms later; the root
   may not. A 24-machine run showed an outlier of 400 ms, one seal interval at that rate, every 10 s or so. The root's
   window is now 120 ms. That this was the cause is a guess; the run has not been repeated.

## Timestamps

`Deferred` runs the application's checks during certification, whose verdict must not depend on when a node gets there. A
clock check there could only wait, and could not reject an old timestamp at all. A small wrapper checks the timestamp before
the notarize vote instead, where nodes may disagree.

## Syncs

A trace of one shard node showed about 17 syncs per block, 9 of them in a row on the voter: 4 to create the view's journal
file, 4 appends, and 1 to delete an old file. File creation and deletion commit the file system's journal, which all
processes on a disk share.

| Change | Syncs saved per block |
|---|---|
| Marshal's archives of finalized blocks are the node's own store, written with the state in one batch (from the start) | 3 |
| The vote journal lives in memory, and each sync appends to one of two files that are overwritten in turn | 5 |
| Marshal's caches of certificates are in memory; the engine replays them at a start | 4 |
| Marshal's processed height is in memory; the store says what was processed | 1 |

Seven remain: 4 votes and certificates, 2 for the block, 1 for the store. The last three changes were measured together,
not alone. One shard, 300 transfers/s with simulated proofs, 12 s, versions in turn. **Other work kept the load average at
79-113 on 32 cores**, and the two builds also differ by unrelated commits, so only the direction means anything.

| Pair | Blocks/s before, after | Until saved, p50 | p99 |
|---|---|---|---|
| 1 | 8.6, 8.9 | 298, 302 ms | 639, 482 ms |
| 2 | 5.7, 15.7 | 360, 190 ms | 571, 389 ms |
| 3 | 6.2, 8.3 | 444, 385 ms | 803, 1,009 ms |

Not tried: publishing a finalized block before the store's sync, which is safe because the signers' caches hold it.

## Replacing a key

| Option | Finding |
|---|---|
| A new Commonware epoch for each committee | The boundary block must be known before it is reached, views restart at 0 (which the vote mark would have to follow), sorted signer indexes shift, and every verifier must keep each committee's history in order. Not built |
| **Fixed seats whose key depends on the view**; certificates carry the approved changes | One engine, one view sequence, and verification stays a pure function of the genesis, so no verifier changed. **Chosen** |

Safety needs no agreement on when a change takes effect: during a change the seat counts as one of the 3 faulty ones. The
price is 500 bytes per change in the certificates that need it, and that outside verifiers cannot know that a key was
retired. Recording the number of changes in each parent's state would close that for parents.
