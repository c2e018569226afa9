# Deterministic simulation

## Problem

Real-process fault tests cover a few hundred faults an hour and cannot be replayed. They also cannot show Byzantine behaviour without
putting it into the node.

## Decisions

**The adversary rewrites the wire.** A Byzantine node is the production node; the simulation intercepts its proposal, forges another
block with the ledger's public builder, and signs votes with its key. The node crate therefore has no switch that could ship. A
forged block breaks one rule and is otherwise consistent: a replayed transaction is executed against a state with the nullifiers
hidden, so a voter that skipped this one check would accept the block. A replayed batch is the exception; its header is not
consistent, and the ledger's own tests cover that rule alone.

**Its own network instead of Commonware's simulated one**, which keeps each link in order, cannot duplicate, and disconnects a
Byzantine peer at its first invalid message.

**Health is observed, but only an injected fault excuses a node**, and for at most 15 s. Otherwise a node that never recovered
would excuse every late transfer.

## What went wrong

**The first scenarios hardly checked the deadline.** 130 seeds applied it to 740 cross-shard transfers, under 6 a seed, because some
committee was unhealthy most of the time. Half of the seeds now stay within 3 faulty nodes: 20 a seed.

**Random attacks are weak attacks.** With 3 consecutive Byzantine leaders in every committee attacking at random in every view, the
slowest of 900 transfers took 2.37 s: an invalid block is nullified faster than an idle view ends. The directed strategy of
`--stalling-leaders` takes 4.48 s and breaks the promise for 16 of 364 cross-shard transfers. Three such views stall a chain for
1.35 s, and a transfer needs four blocks. This is not fixed. Voters that refuse the next proposals of a leader whose last view timed
out would cut a view to the 250 ms leader timeout, but under overload they would refuse honest leaders too.

The timeouts were later shortened; `scale.md` has the figures and the bound.

## What it found

A wiped node stayed out for 60 s (first in 1 of 220 seeds). It waited for the chain to pass the highest view that the first six peers
to answer had reserved, and one Byzantine peer reported 189,115,999,977,675. Any six reports give a safe bound, so the node now asks
all peers and uses the six lowest.

With damage, maintenance, slowness, clocks and lying peers added, 13 of the first 24 seeds failed. The seeds are those of that day's builds.

| Seeds | Fault | Cause | Fix |
|---|---|---|---|
| 10 of 24; seed 5 halted | Correct nodes blocked each other during a key change | Restarted nodes refused certificates with a vote of the old key from the first view on, and approvals take so long that this view is usually past | They accept that key inside certificates during the transition (rule SEAT-3) |
| 1, 15, 20 | A restarted node stayed out for over 15 s; another reported `no_quorum` for 10 s | With 6 poll samples the sixth shortest is the longest, so one false sync time set the backoff to 8 s. Recovery's sleeps kept that value | The fourth longest sample counts, and those sleeps follow the backoff |
| 44 | A brief step back of all clocks stalled a shard for 3 s | After a power loss the stored head is old, and so it confirmed the step | An old head confirms only a step of over 10 minutes |
| 89 | The root stalled for 15 s, and its nodes reported health after 10 s | Its head was 15 s ahead, and a correction needed 20 s | The threshold is 4 s |
| 8 | Payers waited for transactions that a correction had expired | The checker's model knew only the anchor window | It models corrections |

Each fix has a price. A stolen key counts as a faulty member in consensus until its transition ends, as it already did for verifiers.
Guarding the first view in `propose` could not help, because the chain moves on afterwards. A quorum that needs one slow node now adapts
through expired views: with 3 dead nodes and one at a 500 ms round trip in every committee, three batches settled in 5.5, 3.4 and 2.8 s.
A node that boots less than 10 minutes ahead follows its time daemon only after 30 s plus the error. A committee that boots 4 to 20 s
behind makes a correction, which fails its unsaved payments, where it used to wait.

At 2678d7b, 987 of the seeds 0 to 999 ran, and only 893 and 990 had a violation. Health compared the head's timestamp with the node's own
clock, so a clock that was as far behind as the head was old hid a stall. `recovery.md` has the fix. Seeds 0 to 799 held 70,843 settled
and 907 refunded transfers, 733 key changes and 545 rolling wipes, but only 2 wrong snapshots. The slowest of the 48,041 transfers under
the deadline took 2,317 ms.

At 008e14e, seed 1012 stalled a shard for 12.2 s. About 19 views failed under 30% loss with 3 nodes down, and then 6 nodes restarted with
healthy timeouts. They voted early to nullify views 113 and 114, but each seventh vote took 6 to 8 s. The logs do not show timeouts; the
likely cause is that rule TIME-2 had raised those of the other 4 nodes. This is not fixed. A node could end a view once 4 members have voted
to nullify it, because the other 6 cannot finalize it. A first attempt failed its directed test, and is not merged.

At 30dcb44, seeds 0 to 1,999 had one failure. In seed 1580 a zone halted until the end of the run, after power losses with damaged
states, rolled-back disks and damaged history, beside Byzantine members. Several nodes stayed in `catching_up` at height 0, others
stayed at height 14 of 21, and at least five lacked block 1. The cause is unknown, and this is not fixed.

Two faults were in the simulation itself. A Byzantine node saw the adversary's votes in its peers' statuses, took its log for lost and
stopped proposing for a while, so those statuses now omit them. And a disk could be rolled back only at its second crash, which became
rare among more kinds of faults, so each disk now has a backup. The quick test grew from 8 seeds to 12, and from 16 required counts to 51.

## Can it fail?

Each bug was planted in a scratch build and run on seeds 0 to 7.

| Planted bug | Seeds that caught it | By |
|---|---|---|
| No nullifier check | 8 | A finalize vote for a replayed transaction, among others |
| A mint may repeat | 6 | A finalize vote for a replayed mint |
| No timestamp check | 6 | A finalize vote for a false timestamp |
| A node that lost its disk votes at once | 5 | Conflicting votes |
| Voters ignore invalid proofs | 4 | A finalize vote for an invalid proof |
| Receivers never pull | 4 | Stranded receipts |
| The source bit can be cleared | 1 | A note with two spenders |
| Reports are buffered unverified | 0 | Only a unit test. The ledger rejects the report later, and other leaders hold the true one |

## Review of the quick test's seeds

Commit a368710 raised the quick test from 6 seeds of 20 s to 8 of 30 s, because no run had a rolled-back disk any more. A second
reader confirmed that it is at least as strict: no assertion changed, all 16 required counts remain, seeds 0 to 5 are still among
those run, and the replay test sets its own duration. The test passes.

That coverage depended on what the seeds drew, and later on seed 387 for a forged snapshot. Three fixed schedules (`--every-fault`) now
supply the same counts, and the first 12 random seeds still run. A first version with 6 snapshot downloads had no delayed one, so it has 40.

`.ci/run` checks that every patch in `crates/simulation/planted-bugs/` still applies. It does not build or run them.

## Cost

15 CPU-seconds a seed on a machine at a load average of 60 to 100; the aim was 10. The profile is flat: Ed25519 about 25%, scalar field
arithmetic and pairings about 20%, copying and allocation about 15%. The new faults raised that to 23. The nodes of
a run now share the verdicts of valid signatures and proofs, keyed by all their inputs, which gives 14.7 (seeds 0 to 23, at load averages
of 110 to 180 before and 60 to 115 after, so part of the gain is the load). Each node still decides what to verify, and verifies every
invalid input itself. What remains is flat: allocation and copying 18%, the runtime 9%, Curve25519 9%, Poseidon 6% and BLAKE3 6%.

A third profile found no large item either. Simplex's voter and batcher take 15% with their callees, glibc's allocator 10%, copying and
comparing 7%, Poseidon 5%, BLAKE3 5%, certificates 4% and the correction of damaged history cells 3%. The rest is spread over the runtime
and the nodes' tasks, so a much cheaper seed needs fewer views or less production code. Seeds 1 and 2 with the setup took 33.1 to 36.2
CPU-seconds in 3 runs (opt-level 2, load average near 100), and 31.2 to 31.5 with mimalloc 2.0 and large pages preloaded. That 9% does
not justify giving `shardnote-bench` another allocator than the product that it measures. A cache of Poseidon hashes was not tried.

`planted-bugs/run` now starts from the libraries of the last release build, and compiles no dependency. `skipped-nullifier-check` took
23 CPU-minutes, almost all for the crates above `ledger`, and seed 0 caught it.
