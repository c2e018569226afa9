# Zone signatures

Commit 78e8c78 built them, and they were [removed](#the-removal) before any release.

## The problem

A transfer waited for its zone's consensus. At full size the root cited a zone block 143 ms after its proposal, of a cross-shard p50 of 543 ms.
In simulated time, a root node could seal a batch after 30 ms at p99 with 7 signatures, and after 141 with a zone block
([zone-outputs.md](zone-outputs.md)). With a slow seat that was 128 against 759.

## Options

| Option | Result |
|---|---|
| Only statements, each with a prefix hash of the shard's batches, and one zone block in each epoch | Model-checked, and not built. It needs prefixes in the root's state, repeated statements, seats that restart from the root's cursor, and rules for the upgrade and for key changes. Commit 5280573 has its model and its 12 rules |
| Root voters hear unsigned acknowledgements from the seats | A faulty seat could answer only the leader and so stall the root's view, and the audit could verify nothing |
| A seat refuses a zone block that conflicts with a batch which it has signed | A captured shard that splits the seats would stop the whole zone |
| **A statement for each batch races the zone's block** | **Chosen** (rules REPORT-6 and REPORT-7) |

The zone's blocks stay as they were, so the old path is not deleted. It is the archive, and the only handling that a lost message, a backlog, an upgrade or a
key change needs. One certificate covers a whole backlog, which replaces the prefix. The bound against Byzantine leaders is unchanged for the same reason.

Three details:

- The root accepts the records of shards ([root-resumes-first.md](root-resumes-first.md)). Otherwise a record could abandon a batch that only the root has cited.
- A statement names the view of the block's *certificate*, for the reason in [recovery-records.md](recovery-records.md). Seats with different certificates do not match, and the batch waits for its zone block.
- A root node verifies signatures on arrival and caches them, because a seal of 64 shards has 448.

## Model check

`crates/ledger/tests/rules/zone_signature_model.rs` has 4 seats, of which one is Byzantine, and one batch in two versions. With a shard's record and a loss of both the
zone's and the root's last blocks, its 484,198 states are safe. So is a fork by a captured shard. Each of 10 rules fails when it is removed.
Not modelled: key changes, liveness, and a fork beside those losses.

## Measurements

`shardnote-bench parents` on loopback at optimization level 2, with mock shards and no proofs. Each entry is ONE run of 8 to 15 s, with the p50 and p99
in ms until a client has the seal. The other cores and the disk were saturated by builds. "After" has the statements and one task for each shard.

| Condition | Before | After | Cores of a node |
|---|---|---|---|
| Healthy zone, 15,300/s | 101, 180 | 92, 416 | 0.50, then 0.58 |
| 7 seats, one paused for 180 of every 210 ms, 15,300/s | Falls behind | 192, 489 | |
| The same, while the cores were probably shared | Falls behind | Falls behind | |
| 7 seats, one limited to 0.12 cores, 2,500/s | 523, 1,066 | 428, 877 | |
| Root, 64 shards, 20,000/s | 87, 457 | 241, 474 | 0.18, then 0.44 |
| Root, 128 shards, 40,000/s | | 117, 255 | 0.91 |

The last transfers of a run are too few for a seal and wait 500 ms, which probably explains a p99 near that. In the two runs with the paused seat, the zone's block took
319 and 671 ms, and 3,591 at p50, so the statements' own gain there was 127 and 182 ms, and 1,327 at p50.

**The gain of a healthy network is not measured.** Loopback has no delay, and a zone's step takes only 30 ms there. The root's rows are not comparable in latency,
because mock zones now deliver each block one interval after its statements. The p50 of 241 ms is unexplained: that root node pulled 219 reports, so
the mocks or the root were late. Commit feaf821 compares both paths in simulated time, also under packet loss and Byzantine leaders. It was too slow to finish on a busy machine.

The costs are certain: 2.5 times the root's CPU, 15 to 30% more on a zone node, and a seal of 64 shards that grows from about 29 to 52 kB (derived). Under packet loss
with CUBIC, that size may cancel the gain.

## One task for each child chain

One task checked the reports of all 8 shards in turn, and waited for another thread for each. With a seat that is paused for 180 of every 210 ms, the zone fell behind at
2,500 transfers/s in simulated time. With a task for each shard and without statements, it sealed 20,000/s at a p50 of 439 and a p99 of 683 ms, in one seed.

At full size, two zones stalled beside a paused seat whose host also lost half its time to other guests. That was not reproduced. The old code kept up at 2,500/s with a
seat that had 0.10 cores, and fell behind only at 0.07. So the cause is probably the wake-up latency in that one task, and not the processor time. An imitation
with busy loops slowed neither version.

A profile of the old code at 2,500/s is flat: the kernel has 29%, certificates 11% and Poseidon 8%. A block costs about 10 ms, so fewer zone blocks would save most.

## The removal

At full size, statements took a root node from 0.27 to 0.64 cores and a zone node from 0.28 to 0.39. The root's backlog refused transfers without any fault, and the
cross-shard p50 rose from 648 to 950 ms ([full-size-runs.md](full-size-runs.md)). The table above had shown that cost, and we had judged it against a whole core. A seat that
the quorum needs may get only a quarter of one.

| Option | Verdict |
|---|---|
| Verify no vote after the seventh | It saves 3 of 10 signatures, and none of the 5,120 messages a second (derived) |
| Verify on other threads | A host that lacks CPU time gains nothing |
| One signature for all new batches of a seat | Seats sign different sets, so a seal would need 7 sets or Merkle paths for each zone. It is a new format, with as many signatures as 3 zone blocks |
| **No statements** | **Chosen.** Zone blocks carry every batch anyway. It deletes 2,300 lines, two rules, a format and an RPC |

`shardnote-bench parents --tier root --rate 20000 --interval-ms 125` offers 512 batches a second, without proofs. The builds alternated on 5 cores of a busy machine, at
optimization level 2. The old nodes had two worker threads and the new ones one, which alone saves about 7%.

| | With statements | Without |
|---|---|---|
| Cores of a root node | 0.41; 0.42; 0.41 | 0.15; 0.14; 0.14 |
| Sealed, p50 in ms | 434; 352; 424 | 92; 91; 91 |

The old latencies come from ten root nodes that nearly saturate the 5 cores. Without statements they start at the zone's block, so they omit the zone's step.

The task for each child chain stays. One later change had relied on statements: a pruned root block cites a zone's statuses again, and must leave out an added
shard that the zone does not list yet.
