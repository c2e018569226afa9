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

Seeds 893 and 990 are open. Health compares the head's timestamp with the node's own clock, so a clock that is as far behind as the head
is old hides a stall. It should also require that the head has advanced recently by the node's uptime.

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
those run, and the replay test sets its own duration. The test passes. Its coverage still depends on what these seeds draw, so a
change to the scenario generator can fail it again; the remedy is more seeds, not a shorter list.

`.ci/run` checks that every patch in `crates/simulation/planted-bugs/` still applies. It does not build or run them.

## Cost

15 CPU-seconds a seed on a machine at a load average of 60 to 100; the aim was 10. The profile is flat: Ed25519 about 25%, scalar field
arithmetic and pairings about 20%, copying and allocation about 15%. The new faults raised that to 23. The nodes of
a run now share the verdicts of valid signatures and proofs, keyed by all their inputs, which gives 14.7 (seeds 0 to 23, at load averages
of 110 to 180 before and 60 to 115 after, so part of the gain is the load). Each node still decides what to verify, and verifies every
invalid input itself. What remains is flat: allocation and copying 18%, the runtime 9%, Curve25519 9%, Poseidon 6% and BLAKE3 6%.

## Details as of release 0.4.0

### A run

The network has 2 shards, 1 or 2 zones and the root. After funding, members make 3 transfers/s for `--seconds`, 40% of them across
shards, mixed with double spends and forged proofs. Then all faults end, and the run goes on until everything has settled. Finally every
node scrubs its history.

| Fault | Variants |
|---|---|
| Links, always | 1 to 10 ms with reordering; 1% duplicates |
| Lossy links of a committee | Up to 30% loss, 20% duplicates and 400 ms of extra delay in each direction |
| Partition | 1 to 10 nodes of a committee cut off from all others, in one or both directions |
| Power loss | 1 to 10 nodes, chosen at random or from the current leader; unsynced writes are lost |
| The disk after a power loss | Intact; the data directory, the log or both lost; or the data directory rolled back, alone or with the log. At most 3 nodes of a committee are Byzantine or lose their data in this way at a time |
| Recent rollback | The machines of up to 3 next leaders lose their last votes in a power loss of the committee, so no peer remembers those. In two thirds of these faults the chain is stalled in between |
| Lost quorum of logs | In a quarter of the seeds, 4 to 6 nodes of a committee lose their logs, and some their data. Its operators recover it while the other faults go on. Half of their proposals omit the notarized blocks, and half of the recoveries have a power loss. A second recovery may follow, of any chain |
| Slow seat | While 3 nodes are down or cut off, a fourth is paused for 100 of every 200 ms, or 180 of 210. It counts as healthy |
| Unreadable history | Every read fails on 1 to 10 nodes, which in half of these faults also start in that state |
| Damaged log or state | After a power loss of 1 to 10 nodes: one sector of each log, or a lost or changed entry of each state |
| Damaged history | Flipped bits in every file of all 10 running nodes, and a destroyed sector in every file of up to 9 |
| Rolling wipe | All 10 nodes, each once the previous one is ready |
| Failed write or sync | The log, the store or the history of 1 to 10 nodes. Half of these faults end with a power loss |
| Slow disk | 20 to 400 ms for a sync of the log, and a quarter of that for other blocking work, on 1 to 10 nodes |
| High latency | A round trip of 100 ms to 2 s for 1 to 10 nodes |
| Capped links | 1 to 10 nodes send 32 to 500 kB/s |
| Clock step | 0.7 s to a year, ahead or behind, on 1 to 10 nodes or on the whole network. The nodes must ignore it, so they do not count as failed |
| Wrong clock at boot | The same errors on 1 to 10 nodes. Up to 3 nodes that are a year wrong are corrected while they run, and others with a reboot |
| Key change | One for each committee, by a rolling restart of 4 to 9 other nodes. The old node stops or keeps running. Other committees keep their network files |
| Full disk | 1 to 10 nodes |
| Byzantine leader | Two valid blocks; a withheld block; a timestamp in the future; an invalid proof; a replayed transaction, mint or batch. Its allies vote for all of them |
| Byzantine peer | Withholds, corrupts and replays messages on every channel. It is never disconnected |
| Byzantine peer in delivery | Padded, reordered and truncated reports; reports signed with a replaced key; false announcements and cursors |
| Byzantine peer in recovery | False or slow statuses, testimonies and statements; false citations; slow, padded or wrong blocks; slow or wrong snapshots; false announcements of key changes |

A fault lasts from 10 ms to 1.5 times `refund_timeout`. Half of the seeds have up to 3 Byzantine nodes in each committee.
Independently, half schedule at most 3 faulty nodes in a committee at a time, so that the settlement time is promised nearly
throughout. Restored and lost logs, recent rollbacks and unreadable histories occur in every second group of 12 seeds, from seed 12.
Slow seats and recoveries occur in every second group of 24, from seed 24.
In every second group of 48, from seed 48, one or two configurations each add a shard, to an old or a new zone. Old nodes keep
the original network file. Each new shard must become active; it has no members, and up to 3 of its nodes never start.
Gateways, wallets, connections, DNS, pruning and the files of the store are not simulated. Chains stay short, so
padding does not reach its size limit and a snapshot has one part.

### Checks

- Everything that the history checker checks: certificates, no lost or replaced block, the supply, double spends, one spender for
  each note, one mint or refund for each receipt, and settlement within 3 epochs while the committees involved are healthy. A
  committee is unhealthy while more than 3 nodes are Byzantine or have not recovered from an injected fault, and for 2 s afterwards.
- `liveness`: a healthy chain finalizes a block every 10 epochs. `health`: what each node reports, 4 times a second, agrees with its progress.
- On the wire, no correct node signs two conflicting votes, or votes to finalize a block that the adversary made invalid. The only
  exception is the nullify vote that rule START-2 allows in a view whose finalize vote the restored log lacks; its peers may then block the node.
- No correct node blocks another correct node.
- A node votes again within 15 s of its committee's last fault.
- Within 30 s of the last fault every transfer has its outcome, and then every correct node serves every block with a valid
  certificate, and has a state that matches its head.

### Results

With the draws of rollbacks, 51 seeds have run with `--seconds 30`, at about 24 CPU-seconds each. None has a
violation. The figures below predate block version 4.

At 2678d7b, 987 of the seeds 0 to 999 ran with `--seconds 30`, and 985 had no violation. The other two, 893 and 990, pass since e17848f.

Seeds 0 to 799 hold 70,843 settled and 907 refunded transfers, 733 key changes and 545 rolling wipes, but only 2 wrong snapshots. The
deadline applied to 48,041 transfers; the slowest took 2,317 ms. A seed takes about 15 CPU-seconds on a busy AMD EPYC.

`--slow-seats` replaces the random faults with 3 stopped nodes and a slow one in every committee.

Two options replace the random faults with three consecutive nodes in every committee that delay as much as they can. Each row is
seeds 0 to 19 at 2678d7b, with 1,800 transfers and no violation. timing.md derives the worst case.

| Option | The three nodes | Slowest transfer |
|---|---|---|
| `--stalling-leaders` | Send each block to only three others, and withhold their nullify votes | 1,794 ms |
| `--censoring-leaders` | Withhold all they can, and propose late, empty or partly withheld blocks | 1,750 ms |
