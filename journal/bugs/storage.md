# Bugs: logs, stores and snapshots

## A backfill on a slow link kept its node from voting

- **Found by** a model that tested nodes on capped links.
- **Symptom.** After a snapshot, a node's link filled with frames, its history never became complete, and it fell behind.
- **Cause.** A frame took longer than the timeout. The backfill then asked the next peer and ignored the late response, which cannot be canceled. So every peer sent the same frame, and none counted.
- **Fix.** A request stays open until a probe behind it is answered. Further peers are asked after doubling delays, and the first response counts. A slow frame is followed by an equally long pause, and a catch-up goes first.
- **Test.** `a_backfill_finishes_on_a_link_that_is_too_slow_for_the_timeout`. On real processes, `backfill_starves_node.py` passed in its one run.
- **Cost.** One more round trip for each frame. A backfill whose frames take over an epoch uses half of the time. Not measured.
- **Not chosen.** Smaller frames: a part of a stored frame needs the headers up to its certificate, which are most of a small block.

## Without a quorum, a backfill idled before each frame

- **Found by** a model that tested the fix in [backfill-on-a-slow-link](storage.md#a-backfill-on-a-slow-link-kept-its-node-from-voting), which caused it.
- **Symptom.** With 6 restarted nodes, 400 to 530 blocks took 62 to 97 epochs on an idle link.
- **Cause.** Each frame waited 30 epochs for a catch-up that downloads nothing before a quorum has answered.
- **Fix.** Until then the wait is 2 epochs, which leaves time for the first polls.
- **Test.** `a_backfill_does_not_wait_for_a_catch_up_that_lacks_a_quorum`.
- **Cost.** If the first polls take longer, a frame shares the link with the catch-up. Not measured.

## A snapshot after a power loss dropped saved blocks and halted a shard

- **Found by** seed 5 of the simulation, once a change to the blocking of peers had altered its schedule. 5 nodes lost power, had damaged
  states and installed a snapshot at height 26. The others then lost power too and restarted at height 15. No node served block 16.
- **Cause.** The power loss had taken the unsynced blocks from the history. The log still held them, but before the node voted it raised
  the log's floor to the snapshot, which dropped them. The log refilled the history only at a start.
- **Fix.** Before it raises the floor to vote, a node copies the ancestors of its head from the log to the history.
- **Test.** Seed 5 of `first_seeds_keep_every_promise_under_every_kind_of_fault` failed without the fix. That depends on the schedule,
  and no dedicated test exists.
- **Cost.** A node decodes the blocks of its log each time that it starts to vote.
- **Limit.** Logged blocks that do not link to the snapshot's block, because the log lacks one between them, were still dropped; see
  [skipped-blocks](storage.md#a-snapshot-dropped-the-only-copies-of-saved-blocks).

## A chain halted when its newest blocks were only in logs

- **Found by** simulation seed 5, after other fixes had changed its schedule.
- **Symptom.** Five nodes had installed snapshots, and the others then lost their unsynced blocks in a power loss. Those stayed in `catching_up` for good, 10 blocks behind.
- **Cause.** The peers that were ahead could not serve the blocks that their snapshots had skipped. The lagging nodes held them in their logs, which only consensus replays, and they start it without catching up only if at most 3 peers are ahead.
- **Fix.** If no peer serves the next block, the lag is at most 32 blocks and the log has a child of the head, the node starts consensus.
- **Test.** `blocks_that_five_peers_do_not_serve_are_restored_from_the_logs`.
- **Cost.** Such a node may vote up to 32 blocks behind, as any voting node may. Beyond that lag it still installs a snapshot.

## Disk errors discarded a store, closed a node's ports and ended a gateway

- **Found by** a model that tested storage and recovery. A model that reviewed the code also found the third.
- **Symptom.** Two incidents of `EIO` of 0.5 s, 65 s apart, made a node delete its intact store. At every second full disk a node refused connections. One unreadable sector in `archive` made a gateway exit at each start.
- **Cause.** The node's restart loop kept the time of the first `EIO` and a flag for the full disk across healthy runs. The gateway had its own loop, without a case for `EIO`.
- **Fix.** Both programs use one `StoreVerifier`, which lives for one failure: the server does not restart before the store has been read whole or has failed for a minute. A stand-in answers the probes meanwhile, with `restarting` or `disk_full`.
- **Test.** `committees_survive_failed_and_damaged_disks` (`fail_every_start_of_three_servers`), `only_a_missing_file_or_a_minute_of_eio_is_damage`.
- **Cost.** The port is still closed while a start opens the store. No speed was measured.
- **Follow-up.** A model that tested the fix found that `EIO` in the history still ended a gateway's first start, because the history reported it as another kind of error. It no longer does. A node still exits if it cannot remove `<key_file>.resume`.

## A restarted node answered from before saved blocks

- **Found by** a model that reviewed the node's safety, by reading.
- **Symptom.** After a power loss `GetHead` returned a lower height than before. A node without a finalize vote for the last blocks also reported that it served.
- **Cause.** A node waited only for the view of its own last finalize vote, and `GetHead` did not wait at all.
- **Fix.** It also waits for the last views that 6 peers report after its start. With the node itself they share an honest member with the signers of any certificate. It takes the 6 lowest reports, so 3 peers cannot inflate the bound.
- **Test.** `no_node_answers_from_an_older_head_after_a_power_loss`.
- **Cost.** A restarted node can wait for one more block before it answers clients. It votes as early as before.
- **Regression.** A model that tested the fix found that gateways then never got the last blocks of a halted root, so wallets of healthy shards failed. A first repair let `GetHead` answer after 10 epochs, which brought the older head back on a stopped chain or a node that was cut off. Now gateways read the nodes' histories without a head, and `GetHead` has no exception. Tests: `restarted_nodes_of_a_stopped_chain_serve_their_blocks_but_no_head`, `takes_the_last_blocks_of_a_stopped_chain_from_a_node_that_does_not_vote`.
- **Its cost.** A gateway sends two more requests in each epoch for a chain that has streamed no block for 2 epochs. A new gateway gets no checkpoint from such nodes, and reads that chain from height 1.

## Open faults of logs and key changes

Models that reviewed the node found these by reading. Each has a test that requires the failure. The designs below were only reasoned through; none was built.

| Fault | Test | What was considered |
|---|---|---|
| A log that is restored with its store goes unnoticed if no peer that answers has a later vote | `a_restored_log_is_noticed_without_a_witness` | [No fix is possible](storage.md#what-no-fix-can-cover) |
| The holder of an approved, abandoned key change can make gateways and wallets record it; [nodes no longer do](key-changes.md#an-approved-and-abandoned-key-change-could-be-recorded) | `an_abandoned_change_does_not_block_the_next_one` | No vote names the keys in use, so the forged certificate equals a real one. An expiry does not help: the holder can sign an old certificate. Headers must name their committee's last change, and consensus must switch keys by finalized blocks instead of views |
| A replaced key counts for up to 2^20 blocks | `a_replaced_key_is_refused_soon_after_a_quorum_has_applied_its_change` | A shorter transition halted 10 of 24 simulation seeds, because nodes that have not applied the change still certify with the old key. It needs the same header field |
| A chain cannot cite a committee that is more than 64 changes ahead of its record | `cites_a_committee_that_is_70_changes_ahead_of_the_record` | A higher limit only moves the fault. Blocks would need an entry that records changes without a certificate, which is unsafe while abandoned changes are valid |

Two nodes that had both moved needed a current network file. That is [fixed](moved-nodes-do-not-connect.md).

After 4 lost logs a chain waits for its operators (`a_chain_continues_without_its_operators_after_four_lost_logs`). No automatic rule is
safe: the 4 and 3 Byzantine members may have finalized a block that no other node has seen.

A root with fewer than 7 upgraded nodes cannot correct its clock (`a_root_with_six_upgraded_nodes_corrects_its_clock`, in which nodes
that reject block version 3 stand in for release 0.2.0). A correction that both releases accept would
[revive expired payments](invoices.md#an-unpaid-invoice-turned-paid-after-a-correction-of-the-root).

## A node without its log took an old block for a new one

- **Found by** a model that reviewed the node's safety, by reading.
- **Symptom.** A node that had lost its log and booted with a slow clock voted again below its lost votes, when 3 faulty peers revealed an old block that they had hidden.
- **Cause.** Three peers can inflate the bound from 7 reports, so a rejoin also ended at a block whose timestamp was 60 epochs after the node's start.
- **Fix.** No clock is involved. The second bound is the view of final blocks of 4 leaders, each above the view that its leader reported after the loss. One of them is honest, so its block is new. `RejoinBound::last_view` has the argument.
- **Test.** `a_hidden_block_that_is_dated_in_the_future_does_not_end_a_rejoin`, `only_four_leaders_that_have_proposed_since_their_reports_give_a_bound`.
- **Cost.** None measured. It needs no new block version.

## A rolled-back machine voted again after its peers had restarted

- **Found by** a model that reviewed the node's safety, by reading.
- **Symptom.** A node's log and store were restored together while its chain was stalled, and its peers restarted. It then entered `voting` below its lost votes.
- **Cause.** Only a peer can reveal such a rollback, and peers kept the votes of others in memory.
- **Fix.** Every batch of blocks also stores a recent vote of each peer, and a status returns it until a newer one arrives. No stored vote is above the stored head, so none outlives a resume that gave it up.
- **Test.** `a_restored_log_is_noticed_after_a_power_loss_of_every_witness`, also with a single witness.
- **Cost.** At most 1.3 kB in each write of blocks, and no further sync. Speed was not measured.
- **Not chosen.** Certificates as evidence: a distant node is in none of them. Votes in the log: that covers the last 32 blocks too, but needs a new log format and a way to withdraw them at a resume.

### What no fix can cover

`a_restored_log_is_noticed_without_a_witness` still requires a failure. There the lost votes have reached only 3 peers, which are down.
The node's disk and the answers of the other 6 are then exactly those of a node that was merely stopped. Such a node must vote, or 3
failures would halt the chain. Only storage outside the machine's snapshot could tell the two apart.

A rollback also goes unnoticed if all witnesses restart and have stored none of the lost votes: those above their heads, which a power
loss lowers by up to 32 blocks. The node then counts as one of the 3 Byzantine members.

That second case is the first one again. A peer cannot sync a vote at the instant of its arrival, so whatever it stores, a power loss can
erase the last vote from every witness, and one vote is enough for a conflict. Syncing more often would only narrow the window. Nor can a
restarted node skip the views that it may have voted in: with 3 nodes down, the current view cannot end without its vote.

Two conflicting certificates need 4 members that vote twice, so up to 3 such nodes, Byzantine ones included, cannot fork a chain.

## A snapshot dropped the only copies of saved blocks

- **Found by** a model that reviewed the [first fix](storage.md#a-snapshot-after-a-power-loss-dropped-saved-blocks-and-halted-a-shard), by reading.
- **Symptom.** After a power loss only one log had some saved blocks. Its node took a snapshot far above them, and no history became complete again.
- **Cause.** The log's floor rose to the snapshot. Only logged blocks that linked to the snapshot's block were copied to the history first.
- **Fix.** The batch that precedes each rise of the floor stores every logged block whose height the history lacks, by digest. The log does not tell which of them are final, so the backfill takes one only as the parent of a block of the history. They are deleted once the history is complete.
- **Test.** `a_snapshot_does_not_drop_the_logged_blocks_that_no_history_has`.
- **Cost.** While the history has a gap, each sync of the store decodes the log's blocks. Not measured.

## A snapshot never finished on a slow link

- **Found by** a model that tested storage and recovery.
- **Symptom.** With 300 kB/s for each connection, a wiped node was still catching up after 44 attempts at a snapshot of 8 MB.
- **Cause.** The first chunk had a fixed 6 epochs, however far the minimum rate had fallen, and every timeout requested another copy of it. Two more limits were found by reading: a source kept a snapshot only for a reader of 10,000 entries/s, and a node chose another snapshot whenever the chain had grown too much during the last one.
- **Fix.** The wait includes the requested chunk at the minimum rate, and every timeout after the third halves that rate. After a timeout, a download of blocks, frames or chunks is requested only once the peer has answered a probe, which follows the late response on the connection. Each new chunk renews the source's 60 epochs. The choice between replay and snapshot includes the duration of the last download.
- **Tests.** `a_snapshot_finishes_over_connections_of_300_kb_per_second`, `only_a_new_chunk_renews_the_deadline_however_slow_the_reader_is`. The choice between replay and snapshot has no test of its own.
- **Cost.** One more round trip for each request to a peer that has timed out. A faulty peer can hold one old state's files for 60 epochs per chunk.

## A large snapshot overwrote an intact state before it was verified

- **Found by** a model that reviewed the node's safety, by reading.
- **Symptom.** A lying source could destroy the state of a lagging node.
- **Cause.** Changes were staged in memory, and beyond 2^20 of them, or over a damaged state, they were written at once.
- **Fix.** Every snapshot is staged in an unnamed file, with a checksum for each record in memory. The limit and the direct path are gone.
- **Test.** `a_large_invalid_snapshot_changes_no_entry_even_of_a_damaged_state`, `a_damaged_record_does_not_reach_the_state`.
- **Cost.** The differences are written twice, and the second write no longer overlaps the download. An empty node needs space for two states. The time was not measured.

## A read error of 1.6 s delayed settlement by up to 32 epochs

- **Found by** the simulation, with seed 69.
- **Symptom.** All nodes of a shard failed to read their history for 1.6 s. The shard went on, but reported no batch for another 9 s.
- **Cause.** A failed read turns its frame into a gap. No peer had a readable copy, and each node read such frames again only every 32 epochs.
- **Fix.** The retry has its own loop, every half epoch. Its pause is at least 32 times its duration, so a disk with many bad sectors is read no more often than before.
- **Test.** `a_batch_settles_in_time_after_a_transient_read_error_on_all_nodes`, which took 32.6 s before.

## The log grew while views advanced without a finalization

- **Found by** a model that reviewed the node, by reading.
- **Symptom.** While blocks were notarized and none was finalized, each added itself and its votes to the log, and so did each idle view.
- **Cause.** Only a finalization raises the log's floor (rule LOG-4).
- **Fix.** Two causes keep a notarized block from its finalization. A slow node that the quorum needs voted to nullify each view; it no longer does ([rule TIME-5](../slow-voter.md)). Or the finalize votes are lost: after 32 such blocks, a node now stays in its view and repeats its finalize vote (rule LOG-7).
- **Test.** `the_log_stops_growing_while_views_advance_without_a_finalization`, which also checks that the chain resumes.

### Why the limit is not absolute

At an absolute limit, a node must either forget or stop voting.

- **Forgetting a block.** A finalization covers all ancestors, so any notarized block may become final, or be final already on a faulty peer.
- **Forgetting a nullification.** A proposal is valid only with one for each view since its parent.
- **Stopping.** A member that has voted to end a view may never vote to finalize it. If the quorum needs that member, only a further view
  can finalize the branch, so the chain would halt for good.

So any member's timeout notice ends the wait, and a Byzantine member can send one. The log then grows only while the network also loses
the finalize votes of correct members and delivers their other votes. Blocks slow down to fewer than 2,000 in the first day of that.

## Two unreadable sectors in the log kept a node down

- **Found by** a model that tested storage and recovery.
- **Symptom.** The node restarted twice a second, never answered `/health`, and never overwrote the sectors.
- **Cause.** The second failed read of a file was an error, because the last record could otherwise look torn, and the process retried that without a limit.
- **Fix.** The node starts with a lost log and rejoins by rule LOG-6. It writes nothing to the files until then, reads them again in every epoch, and restarts with its votes if that succeeds, so a transient error on a whole committee loses nothing. The first write empties both files: an unread page may have a higher sequence number than the new records.
- **Tests.** `a_node_with_two_unreadable_pages_in_its_log_rejoins`, `transient_read_errors_in_every_log_lose_no_vote`, `pages_that_become_readable_after_a_rejoin_do_not_replace_its_votes`.
- **Cost.** None measured.

## An unreadable file of 0.1.0 stopped every start

- **Found by** the model that fixed [unreadable log pages](storage.md#two-unreadable-sectors-in-the-log-kept-a-node-down), by reading.
- **Symptom.** With `EIO` in the vote mark, the vote journal or the block cache of 0.1.0, the node exited at each start. With unreadable pages in the log, it restarted without end.
- **Cause.** The migration had no rule for disk errors.
- **Fix.** The node retries for a minute and deletes nothing. After that the file counts as damaged, so the node fetches the blocks or rejoins by rule LOG-6. An unreadable log is treated as at any other start.
- **Test.** `an_unreadable_file_delays_the_migration_and_then_counts_as_damaged`, `migrates_the_votes_and_blocks_of_each_release`.
- **Cost.** None.

## A node voted before its state was checked

- **Found by** a model that reviewed the node's safety, by reading.
- **Symptom.** A node that had lost a nullifier without a broken batch link voted until a background scrub ended. If a false entry kept the count, it voted for good. Seven such nodes accept a double spend.
- **Cause.** A start only counted the entries, on at most 6% of a core, because hashing them is slow.
- **Fix.** Every start hashes the whole state before the node votes, through the path that a state in doubt already took. The scrub is gone. Two starts skip the hash: that of a new node at block 0, and the restart within a process after a clock step, which can hit all 10 nodes at once and involves no disk.
- **Test.** `a_quorum_with_a_lost_nullifier_votes_only_after_its_repair`, second row.
- **Cost.** Availability. A shard node's start takes time in proportion to its state, and a shard whose nodes all restart is down for that long. Zones and the root have small states.
