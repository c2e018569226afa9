# Recovery

## Problem

Simplex trusts its vote journal. A node that starts without it, or with an old copy, can sign a second, conflicting vote,
and with 3 Byzantine nodes that forks the chain. The library has no protection, and no transfer of application state. Yet an
ordinary restart of all 10 nodes must resume with nobody left to follow.

## When a node may vote again

| Option | Finding |
|---|---|
| Submit a nonce, and wait for a finalized block that holds it | Safe, but needs a new kind of entry at every tier, and cannot tell a rollback from an ordinary restart |
| **Sync the mark, with its last 48 votes, before each vote** | Two more syncs per view on the voting path. **Chosen** |
| Only a reservation of views, synced rarely | Cheap, but a rollback within the reservation goes unnoticed |
| A reservation of 16 views, synced, and the last 48 votes, written without a sync | One sync per 16 views, but a rollback that comes with a power loss goes unnoticed. Used until c9c003d, where simulation seed 364 cut the power of a whole committee, rolled back disks, and two nodes notarized two blocks in one view |

Peers also return the last vote that they received from the node. That covers a rollback of the mark too. With no usable mark,
the bound is the peers' own reservations: a vote in view v needs a certificate of v - 1, which an honest peer among any 7 has
signed.

A wrong guess: the first version took the highest reservation of the first 6 peers, with a timeout of 60 epochs in case one
lied. The multi-tier simulation showed that a power loss plus an empty disk takes this path, and that one liar then kept the
node out for all 60. The bound is now the 7th lowest of all reports: 6 peers can share only the 3 Byzantine members
with a certificate's signers, which was a second mistake.

The node deletes its journal and block cache only after the chain has finalized a view above every possible vote. Nothing in
them can matter then, so a software fault on all nodes cannot make them delete a block that is still needed.

## One start path

Backfill in marshal walks from the tip to the last processed block, so it holds the whole gap before it executes anything.
The node instead downloads certified blocks in height order before it starts consensus, and stops consensus to do so again
when it is 32 blocks behind. Every start, restart and resynchronization is then the same code.

Commonware panics when a write fails, and fjall refuses writes after one. So the process is crash-only: it drops its runtime and
store, and starts again from disk. A check for 32 MiB of free space usually stops signing before that.

## Snapshots

Clearing the state table first was the plan. fjall 3.1.14 replays a clear on reopening and drops what was ingested after it, so
the node merges sorted parts over the old table instead. That also makes a second attempt, after a lying or dead peer, simple.
The entry count is in the state digest; without it a peer could fill the disk before the hash fails.

Measured once, on real processes: a node with an empty disk, a state of 31.7 million entries (1.2 GB), 313 transfers/s with
simulated proofs. **The machine's load average was about 140 on 32 cores**, and the shard itself missed its timeouts.

| | |
|---|---|
| Snapshot | 172 s |
| Start to voting | 183 s |
| CPU time of the node | 79 s |
| Peak resident memory | 370 MiB |

A second run, with 2.6 million entries when the machine was less busy, took 2.2 s for the snapshot and 3.2 s to vote. fjall
pins the filters of ingested tables only on opening, so after a large snapshot the node restarts, which took 0.08 s of that.

The target is 120 s for 31 million. The CPU time suggests that one free core meets it; that has not been measured. The download uses one peer
and one request at a time.

## Slow sources

Sources took turns, in index order. A peer that answered just within the timeout thus added 2 s to every round of catching up. A
busy chain grows by 30 blocks in that time, and the node must get within 8, so it never voted. Backfill kept a source that sent one
block every 2 s, and a snapshot source could take 6 s for every 16,384 entries: 3 hours for 31 million.

| Option | Finding |
|---|---|
| A fixed minimum rate | A node on a slow link abandons every honest source too, and never finishes |
| Ask two peers and take the first answer | Doubles the traffic, and a peer wins by sending one block at once |
| **Blocks: rank peers by their time per block** | Needs no threshold. Measurements expire after 30 epochs; otherwise one timeout of each honest peer would leave a slow one first for good. **Chosen** |
| **Snapshots: a minimum rate that halves after every 4 failures** | Ranking cannot work, because a change of source starts again. 3 Byzantine peers cannot lower the rate. **Chosen** |

A snapshot keeps no verified progress: only the hash of all entries is certified, and two peers hold different heights. The merge
does keep the written entries. The worst case is 3 sources that stay just above the rate and fail at the end, 16 minutes at 31 million
entries.

## The reservation

The mark also reserved 16 views beyond each vote. That had saved 15 of 16 syncs, and none since every new vote is synced. It only
kept a node out for longer, and stopped a chain whose wiped nodes had voted in nothing but final views. It is gone, with the
`Durability` of `MarkStorage`. An old record holds a higher bound in the same field, which is still true.

## Resuming after 4 or more lost journals

| Option | Finding |
|---|---|
| Run `--initialize` again | The nodes vote from their head. They can nullify a view whose finalization only they had seen, and the chain then skips a saved block |
| A new genesis from a snapshot | Changes the network id, and with it every address and every other chain's trust |
| Operators agree on a view | A typing error forks the chain |
| **The node asks all 9 peers for a resume view V** | **Chosen** |

V is above every finalize vote of the voting peers, and not below any of their votes. With at most 6 nodes lost, every old
certificate has a signer among those peers. So no finalization exists at V or above, and no certificate above V. A resumed node signs
nothing below V, which leaves the old certificates as the only ones there: no view with a finalization can be nullified. In V an old
notarization or nullification may exist, so the node only nullifies. Lost votes in V or V + 1 could still complete a certificate if
a peer held them in memory. Hence all nodes restart, and a node refuses to resume while a peer holds a vote of it.

That restart also erases the peers' evidence that a mark was rolled back, and the node would then have trusted its old journal. So a
node erases its mark as soon as it knows that it is out of date.

Filtering the vote channel would not be enough, because a node's own vote also leaves inside certificates. The signing scheme refuses
instead. V is in the vote mark, since simplex signs a late finalize vote for an old view, even after a restart.

## Damaged files

On a running devnet, each of these nodes voted again by itself: bytes flipped in the store's journal (1.8 s after its start), in
all of marshal's files (1.0 s), in every file; every file truncated; the directory deleted (1.3 s). On a 100 MiB file system,
a node stopped signing both when it was filled at once and when 80 MiB were reserved, and voted 0.2-0.7 s after space returned.

Checksums do not notice a file that is simply gone, and a store that lost nullifiers would accept double spends. Hashing 31
million entries again takes most of a snapshot's CPU time, so after each start a background scan only counts them.

## Growth

The consensus files are bounded. Blocks of all three tiers are kept, because gateways and the audit follow zones from height 0
too. An idle epoch adds 1.7 kB on every tier, 53-54 GB a year, which is more than a shard's transactions at the
target average rate. Two certificates are 60% of it: the block's own, and that of the mint or report in its body. Keeping
only every 64th of the former would save 28%. Much more needs fewer blocks when idle, which is a change to the protocol.

The argument counts every peer that does not vote as one that has lost its votes. That was wrong for a node that distrusts its consensus
files: it is `Rejoining` for 20 epochs and then votes with its journal, so V could be below its finalize votes. It now reports no
progress until it votes.

## Findings of the safety reviews

A language model fixed these findings of `safety-review.md`, and nobody else has read the fixes. The tests use the deterministic runtime
or mock nodes, without real proofs. Each failed on the earlier code, or fails when its fix is disabled.

| Problem | Fix | Test |
|---|---|---|
| STATE-3: a snapshot with over 2^20 changes, or over a damaged state, was written before it was verified | The differences of every snapshot wait in an unnamed file, with checksums in memory. Both earlier paths are gone | `a_large_invalid_snapshot_changes_no_entry_even_of_a_damaged_state` |
| LOG-5: after a power loss, a node without a finalize vote for the last blocks answered from before them | Statuses carry the last finalize vote. A node answers from the highest among itself and the 6 lowest peers | `no_node_answers_from_an_older_head_after_a_power_loss` |
| A node with a slow clock reported health on a stalled chain | The head must be above that same bound, taken over the statuses of the last 9 epochs | `nodes_with_slow_clocks_do_not_report_serving_on_a_stalled_chain` |
| The log grew with every proposal while nothing finalized | Rule LOG-7 | `the_log_stops_growing_quickly_while_nothing_finalizes`. Its leaders are correct, so it does not cover the voters' refusal |
| Voters did not enforce the delay after 32 unfinalized blocks | They do from 64, because a voter may be 32 blocks behind the leader | `a_voter_enforces_the_delay_on_a_long_unfinalized_branch` |
| PRUNE-2: a gateway's follower checked a pruned block only by its clock | It shares the backfill's check, against its certified tip | `follows_no_pruned_block_by_its_clock_alone` |
| A gateway took a checkpoint although no node had proved its last block | Four nodes must prove it | The last row of `a_replaced_history_is_reported_and_leaves_the_archive_unchanged` |

| Option not taken | Reason |
|---|---|
| Health requires that the local head has advanced recently | A restarted node advances by replaying old blocks. Gateways do use this, so a gateway with a slow clock can miss a stall for 5 epochs after it starts or catches up |
| The log drops old blocks without a notarization | Faulty nodes can assemble a notarization later, and marshal's cache and simplex's journal would still grow. Refusing a block needs no argument about durability |
| Staging the whole snapshot | A node that lacks a few entries would need free space for a second state |

The fixes have costs. A wiped node now loads its entries after the download instead of during it, and writes them twice; the longer
rejoin has not been measured. A restarted node is ready only after the next block, which takes up to 4 epochs on an idle zone. If 3 faulty
peers inflate their views while a fourth is down, nodes report `stalled` although the chain advances, and a restarted one answers no client.
LOG-7 slows the growth and does not bound it, because simplex needs a nullification of every view since the parent. A first
version also stopped nodes from ending views early. Its test passed with that disabled: simplex's skip budget already does so after 64 views.

`serves_the_same_epochs_from_pruned_blocks` had passed only when the follower took the pruned zone blocks before the backfill refused them.
Its zone's head now shows the active time that PRUNE-2 needs, and its assertions are unchanged.

| Finding without a change | Reason |
|---|---|
| If 7 logs are lost in a power loss, the stores may lack about 32 saved blocks | That is 7 lost disks, where the promise covers 3. With up to 6, one signer's log holds each saved block |
| fjall reported a torn last batch as corrupt | The store's sync markers now distinguish the two: `a_power_loss_drops_only_unsynced_batches` |
| A node votes while the scrub counts its entries | A rolled-back table or a lost journal now breaks a link at the start, a missing file fails the start, and a damaged block fails the lookup. An entry that vanishes with valid checksums and links needs a defect of fjall or an edit, and such a node is one of the 3 faulty ones |
| `get_head` answers in every phase | The head carries its certificate, and a gateway uses it only as a lower bound |
