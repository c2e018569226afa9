# Bugs: recovery of a stopped chain

## A repeated resume halted the chain

- **Found by** a model that tested the operator's procedures. One operator missed `--allow-resume`, so only 6 nodes voted. After the
  second attempt, each node that had resumed panicked at every start with `LOG-2: simplex sends vote=... before it has synced its journal`.
- **Cause.** The nullify vote of the resume view is in the log's floor view, so opening the log dropped it. Simplex replayed it from its
  journal and signed it again without a sync, and the log took it for a new vote.
- **Fix.** The check of outbound votes needs no record of a vote up to the floor. The durable bounds permit no other vote in that
  view. The log's contents do not change, so a node that is in the panic loop recovers with the new program.
- **Test.** `a_second_attempt_completes_a_resume_that_one_operator_has_missed` in `crates/node/tests/cluster/resume.rs`.
- **Cost.** None.

## A committee with 10 restored data directories stopped for good

- **Found by** a model that tested the operator's tools.
- **Symptom.** All nodes stayed in `rejoining`, although a gateway had every block.
- **Cause.** Only a node with a lost log imported blocks from gateways.
- **Fix.** So does a node whose head is below the blocks that its intact log has dropped. That needs no operator.
- **Test.** `ten_nodes_with_intact_logs_and_empty_data_import_the_blocks_of_a_gateway`.
- **Cost.** Such a node asks each gateway for its tips once in an epoch.

## A stopped chain could not resume after 4 key changes

- **Found by** a model that tested the operator's tools.
- **Symptom.** Six nodes voted, and the 4 with new keys stayed in `rejoining` without a cause.
- **Cause.** A new key signed nothing below its first view. That must be above the current view, which a stopped chain never leaves.
- **Fix.** A new key's nullify votes count in every view, so the resumed nodes advance the chain to their first views. No nullification leaves its committee, so verifiers are unchanged. A node accepts nullify votes only from the newest keys that it knows: a mix of old and new keys would give a certificate that no single key set verifies.
- **Test.** `resumes_after_four_keys_of_the_stopped_chain_are_replaced`.
- **Cost.** The chain must pass each view before a quorum's first views; see [resume-before-first-views](recovery.md#after-4-key-changes-a-resumed-chain-stayed-halted-for-hours).

## After 4 key changes, a resumed chain stayed halted for hours

- **Found by** a model that tested the operator's tools.
- **Symptom.** With first views 1,000 ahead, no block followed in 90 s, and each view took 10 to 15 s.
- **Cause.** Six keys notarize nothing, so each view expired, and rule TIME-2 raised the timeouts to their maximum.
- **Fix.** A node nullifies a view at once if 4 seats have a later first view. That does not count as an expiry.
- **Test.** `resumes_soon_although_the_first_views_of_four_keys_are_far_ahead`.
- **Cost.** Each such view still takes a sync and a message, so the delay grows with the lead.

## A resume forked a shard below a settled payment

- **Found by** a model that tested the operator's procedures. A shard lost its 10 disks, and one node got an older backup. The documented
  comparison with `shardnote status` passed, because the zone had been down. The resume forked the shard, and the payee had 0.00 of 25.00.
- **Cause.** A node asked only its 9 peers. After 7 lost logs, a saved block may be only in a gateway's archive or in the parent's record.
- **Fix.** A resuming node imports and executes the blocks that gateways hold. With fewer than 4 voting peers it also requires answers
  from every gateway and from 7 voting nodes of the parent, none above its head. A parent node counts its state, its logged blocks and its
  buffered reports. The manual comparison is gone.
- **Tests.** `waits_for_a_gateway_and_imports_the_blocks_that_only_it_holds` (`cluster`) and
  `does_not_resume_below_a_block_that_the_parent_holds` (`services`). Two older tests of 9 and 10 lost logs now start the zone too.
- **Cost.** After 7 lost logs, a chain waits for every listed gateway and for its parent, and stays stopped if a saved block that one of
  them knows has no whole copy left. The recovery channel has one more response, which an earlier release does not send.
- **Limit.** Child chains are not asked. A root block that only a shard's mint cites, and that no gateway holds, goes unnoticed.

## A resume passed below blocks that a node stored but could not execute

- **Found by** a model that looked for the mistake of [a gateway with a damaged store](recovery.md#a-resume-dropped-a-payment-that-a-gateway-with-a-damaged-store-held) in the node, and by one that tested the operator's tools, which lost a settled payment in 2 of 8 runs.
- **Symptom.** All logs were lost. The only node with the newest blocks had also lost its store and an earlier part of its history. The chain resumed at that gap, without a warning, sometimes even after a gateway had filled it.
- **Cause.** A node reported the height of its state, and ignored the stored blocks above it.
- **Fix.** Such a node neither resumes nor answers the resume of others, and logs the height that it holds.
- **Test.** `does_not_resume_below_stored_blocks_that_a_node_cannot_execute`.
- **Cost.** If no copy fills the gap, the resume waits until the operator wipes that node's data directory.

## A resume dropped a payment that a gateway with a damaged store held

- **Found by** a model that tested the operator's tools.
- **Symptom.** All 10 nodes of a shard were restored from a backup, and the only gateway with a later payment had a corrupt `archive` store. The shard resumed below the payment. The gateway appended the new branch to the old one, and reported no conflict.
- **Cause.** The gateway described its archive by the chain's state, which it had lost. It rebuilt the state from at most 256 blocks, and otherwise waited for a checkpoint, which a stopped chain does not serve. So it claimed height 0, and compared new blocks with nothing.
- **Fix.** `ListChainTips` and every check for a conflict use the newest stored block from the start. The replay has no limit, and runs beside the wait for a checkpoint.
- **Tests.** `claims_and_serves_a_long_history_without_its_store_or_any_node`, `a_replaced_history_is_reported_after_the_loss_of_the_store`.
- **Cost.** During a replay the gateway claims a height that it does not serve yet, and a resume waits for it. The speed of a long replay was not measured. If the history has a gap that no one can fill, the resume waits until the gateway is removed from the network file.

## A resume waited if the wiped nodes' network file lacked a key change

- **Found by** a model that tested the fix of [abandoned key changes](key-changes.md#an-approved-and-abandoned-key-change-could-be-recorded), which had caused it.
- **Symptom.** After one complete change, 6 or 7 nodes lost their disks and started with the older file. Their resume never ended. A wiped node whose file lacked changes of all 9 other seats found no peer.
- **Cause.** A node adopts a change once 4 nodes announce it. It accepted the keys of fewer than 4 members that knew the change, and the parent, which knew it, announced it only among itself.
- **Fix.** A node also announces each child's last change to that child. Four nodes of the parent already counted as a confirmation.
- **Tests.** `a_shard_and_a_zone_resume_with_a_network_file_that_lacks_their_key_change`, `a_wiped_node_that_knows_no_key_of_its_committee_learns_them_from_the_parent`.
- **Cost.** In each epoch, one small message to each node of a changed child, which release 0.2.0 ignores. A change now also takes effect once 4 nodes of the parent have it in their network file.
- **Still open.** The root has no parent, so its nodes need the current file (`the_root_resumes_with_a_network_file_that_lacks_its_key_change`, an expected failure). Taking a zone's word would let one captured zone impose an abandoned change on the root.

## A resume waited for a block that the voters had in their logs

- **Found by** a model that tested the operator's tools.
- **Symptom.** After 7 lost disks and a power loss, the nodes asked for a newer backup, which did not exist. Release 0.2.0 resumed.
- **Cause.** The new check against the parent compared its height with the executed head. Only consensus, which needs the resume, finalizes a logged block again.
- **Fix.** Other chains also report the view of the newest block that they cite. If that is below the resume view, no resumed node can vote against it, so it may be above the head. The heights of logged blocks would not do, because they can belong to an abandoned branch.
- **Test.** `resumes_when_only_three_logs_have_the_delivered_blocks`.
- **Cost.** The first start after an upgrade reads 64 blocks more. [A later fix](recovery.md#a-resume-trusted-that-some-log-had-a-cited-block) stores the view, and checks the logs.

## A gateway with `followed_shards` blocked the resume of other shards

- **Found by** a model that tested the operator's tools.
- **Symptom.** The nodes logged that a running gateway did not answer.
- **Cause.** An answer without a tip of the chain counted as no answer.
- **Fix.** It counts as height 0.
- **Test.** `waits_for_a_gateway_and_imports_the_blocks_that_only_it_holds`.
- **Cost.** None.

## A resume beside nodes of release 0.2.0 named the wrong remedy

- **Found by** a model that tested resumes.
- **Symptom.** With a cited block only in the logs of nodes on 0.2.0, the resume waited and asked for a newer data directory, which did not exist.
- **Cause.** No answer to `LoggedBlocks` counted as an empty log.
- **Fix.** The node names the silent peer and asks for an upgrade. It still waits.
- **Test.** `a_waiting_resume_names_the_peer_that_does_not_list_its_log`. `resumes_below_a_cited_block_in_the_log_of_an_earlier_release` is an expected failure for the wait. In both, a message filter stands in for the old release.
- **Cost.** None.

## A resume trusted that some log had a cited block

- **Found by** a model that read an earlier fix of the resume, and one that tested it with disk errors.
- **Symptoms.** After 9 lost logs, the nodes resumed below a block that the zone cited and no log had, and stalled without a message. If a log had the block, but the zone had restarted more than 64 blocks after citing it, they refused. A node exited if `EIO` kept it from removing `node.key.resume`.
- **Causes.** A vote in a later view was taken as proof that the voter had the block. The view of a cited block was only in memory. The removal preceded the loop that retries a start.
- **Fix.** The node asks its peers for the views in their logs, and requires a path from its head to the cited block; otherwise it names the missing height. Stores keep the newest cited block of each chain. The removal is part of the retried start.
- **Tests.** `does_not_resume_below_a_cited_block_that_no_log_has`, `resumes_below_a_cited_block_that_one_log_has_after_a_restart_of_the_parent`, and a row of `committees_survive_failed_and_damaged_disks`.
- **Cost.** A new peer request, which 0.2.0 ignores, so a log counts only on an upgraded node. About 20 bytes for each cited chain in each write of blocks. A parent whose every node has installed a snapshot since the citation still lacks its view.

## The root could resume below a block that a shard had minted

- **Found by** a model that reviewed the fix of the resume, by reading.
- **Symptom.** With all logs of the root lost and no gateway that had its last blocks, the root resumed from an old backup, although a shard had minted a later seal.
- **Cause.** A resume asked the gateways and the parent chain. The root has no parent, and its blocks are cited by the chains below it.
- **Fix.** A resuming root node asks every zone. A zone node answers with the newest root block that it or its shards have received or cited, once 7 nodes of each shard have answered it. No chain cites a zone's blocks but the root, so zones and shards need no more evidence.
- **Test.** `the_root_does_not_resume_below_a_block_that_a_shard_has_minted`.
- **Cost.** A resume of the root with fewer than 4 voters needs 7 running nodes of every other chain. They prove only the height: the blocks must still come from a gateway or a backup.
- **Regression.** A model that tested the fix found that a zone with slow disks waited for a stopped shard node longer than the root waited for the zone. After 7 answers a node now waits only half an epoch. No test of the project shows this.

## `recovery apply` called an applied record unsigned

- **Found by** simulation seed 126, at 70d75270.
- **Symptom.** All nodes lost power just after a record's block. `apply` said that no seat had signed, so the simulated operators discarded the proposal, and every new one failed with `ChainIsRunning`.
- **Cause.** A silent seat counted as one that had not signed. `apply` also read the heads and the signatures in two rounds, and a node drops its signature once it has applied the record.
- **Fix.** One round of statuses answers both questions. `TooFewSigners` now means too few even with all silent seats, and `SilentSeats` covers the rest.
- **Test.** `an_applied_record_is_not_reported_as_unsigned_while_its_signers_are_down`.

## Ten nodes with damaged states waited 10 s for each other

- **Found by** simulation seed 134, at 70d75270. The shard finalized again 17.9 s after its last fault, and 15 s are allowed.
- **Cause.** A node without a state searched 10 s for a snapshot before it replayed its history, although all 9 peers had answered that they had none. A Byzantine snapshot source then cost one node another 4 s.
- **Fix.** The search ends once every peer reports no state. It still takes 10 s while one is silent or has a state.
- **Tests.** `ten_damaged_states_are_rebuilt_from_history_without_a_wait`. Its predecessor required the wait with all 10 nodes up; `damaged_states_are_rebuilt_from_history_after_a_wait_for_a_silent_peer` keeps its assertions and times, with one node down.
- **Limit.** A Byzantine peer can still cause the 10 s. On a long chain the replay takes far longer.
