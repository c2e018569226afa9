# Bugs: monitoring

## One cut-off gateway suppressed a page

Found by a model that tested operations, with a real Prometheus. Settlement was paused for 160 s without a page.

**Cause.** `NetworkProblem` needed every gateway to agree, and two other rules took the minimum of all. A cut-off gateway reports only
`nodes_unreachable`, and its figures are old.

**Fix.** A recording rule lists the gateways that are cut off or have a failed disk, and all three rules leave them out.

**Test.** The cases "paused settlement beside a gateway" of `deploy/alerts.test.yml`; the file failed first.

**Cost.** None.

## A gateway that reached no node reported every chain as stalled

- **Found by** a model that replayed the status page's cases in a browser.
- **Symptom.** The page said "4 of 4 chains stalled" and "No quorum advances", while payments settled.
- **Cause.** An observer counted as cut off only if its root block was old too. Since gateways take blocks from each other, it no longer is.
- **Fix.** A chain with a recent block of which no node answers has the problem `nodes_unreachable`, and is not stalled. `chain_stalled` says that it is the observer's finding.
- **Test.** `a_chain_with_a_recent_block_is_not_stalled_because_no_node_answers`.
- **Cost.** A committee whose 10 nodes stop at once has that critical problem for 5 epochs before it has `chain_stalled`.

## A failed gateway answered `GetHealth` for any network

- **Found by** a model that reviewed the gateway.
- **Symptom.** A client of another network got `disk_full` in place of the error that names the network id.
- **Cause.** The stand-in for a failed server had no interceptor.
- **Fix.** It checks the id, which the gateway keeps from its start, because a failed disk may not return the network file.
- **Test.** `resumes_after_a_full_disk`, whose new step failed first.
- **Cost.** One more read of the network file at the start. A gateway that has never read it answers only the probes and `/metrics`.

## A gateway with a full disk had no metrics

Found by a model that tested operations. `/metrics` was 503, so no alert named the disk, and `status` called the gateway unreachable.

**Cause.** The stand-in for a failed server had only the three probes.

**Fix.** It also serves the health metrics, and for a gateway `GetHealth`. A node that waits to restart is still unreachable for
`status`, because its report needs a head.

**Test.** `committees_survive_failed_and_damaged_disks`. Its new steps were not run without the fix; the script was.

**Cost.** None.

## `status` and the status page miscounted voters

- **Found by** models that tested the operator's tools and the status page.
- **Symptom.** A node of another chain at a seat's address counted as that seat. Nodes behind a private certificate authority counted as
  unreachable. For 2 s after a fourth node failed, the page showed 1 voter of the remaining 6.
- **Cause.** Nothing compared an answer with the seat. Requests to nodes ignored `--ca-certificate`. A node without a quorum counted as
  isolated for as long as the last block was recent.
- **Fix.** `get_member_health` refuses a node of another chain, and one that names the seat as its peer. `status` passes its authority to
  every request. A chain advances only while 7 nodes report a quorum.
- **Tests.** `counts_no_node_of_another_chain_or_seat`, `the_manual_leads_to_a_light_payment`,
  `assesses_a_committee_and_what_is_safe_to_stop_or_wipe`.
- **Cost.** A second request to each node for each report.

## Nothing reported a gateway without proving keys

- **Found by** a model that tested operations.
- **Symptom.** With no `parameters/` on any gateway, a first payment failed, while no probe and no `status` had a problem.
- **Cause.** A gateway opened the keys only on request.
- **Fix.** It opens them once in each epoch, and reports the warning `no_proving_key`.
- **Test.** `reports_a_proving_key_while_it_is_missing`. It was not run without the fix.
- **Cost.** Three files are opened in each epoch. Not measured.
- **Still open.** `status` exits with 0 even if every gateway has the warning, and a damaged key is not reported.

## Gateways that serve no light wallet counted as operators

- Found by: a model that tested the operators' procedures.
- Symptom: with 2 of 5 gateways lacking `key_file` or tables, no light wallet synced, while `status` counted 5 serving operators.
- Cause: the count read only `/serving`.
- Fix: a gateway reports `no_tables`. `status` and the alerts leave out a gateway with that problem or `no_operator_key`.
- Tests: `assesses_a_gateway`, and the case "two of five operators have no tables" in `deploy/alerts.test.yml`.
- Cost: none.

## The status page counted a paused node as voting

- **Found by** a model that tested the operator's tools: the page had 7 voters 12 epochs after one of them was paused.
- **Cause.** A report waits one epoch for a node, and then used the node's last answer for up to 20 epochs. Nothing asked the node between two reports, so the first report after a pause had the answer from before it.
- **Fix.** An answer counts for 5 epochs. The 20 were for nodes that need over an epoch to answer; those are now polled until the next report, for up to 20 epochs.
- **Test.** `the_first_report_after_a_pause_does_not_use_an_old_answer`.
- **Cost.** At most one more health request in each epoch to a slow node, while reports are read.

## `/ready` was 200 on a node that did not vote

- **Found by** a model that tested the operator's tools.
- **Symptom.** With a clock 3 s behind, `/ready` was 200 and its body said "the node does not vote". Maintenance relies on that probe.
- **Cause.** `wrong_clock` was a warning.
- **Fix.** It fails `/ready`. The checker compares only the probe's claim about the history with the node's blocks.
- **Test.** `assesses_a_node`.
- **Cost.** None.

## Upgraded nodes reported release 0.2.0

Found by a model that tested operations. `status --nodes` could not show which nodes were upgraded, which several upgrade steps
require.

**Cause.** The version had not been raised.

**Fix.** The programs report 0.3.0.

**Test.** None of its own. The devnet tests compare the reported release with the package version.

**Cost.** None.

## A node with a replaced key did not name the cause

- **Found by** a model that reviewed the fix of key changes.
- **Symptom.** Its health said only `catching_up`, for good.
- **Cause.** The obstacle was only logged.
- **Fix.** The health has the critical problem `key_change`, with the action to take.
- **Test.** `a_node_whose_key_is_replaced_names_that_in_its_health`.
- **Cost.** None.

## `--safe-to-stop` permitted a stop that halted the chain

- Found by: a model that tested the operators' procedures. The case of a lying node was found by reading.
- Symptom: with a hung log volume or a clock error of 3 s on 3 nodes, 10 nodes counted as voting, and the permitted stop of a fourth halted the chain.
- Cause: "voting" meant a node's own phase and a recent head, and "ready" its own claim to hold the history.
- Fix: a node lists a peer in its report only if that peer's votes for recent blocks have arrived, and the assessment counts only nodes that their peers list. A node also reports `consensus_stalled` and `wrong_clock` about itself. `--safe-to-wipe` downloads and verifies 16 random blocks from each node.
- Tests: `crates/node/tests/services/health.rs`, `assesses_a_committee_and_what_is_safe_to_stop_or_wipe`, `a_node_that_only_claims_its_history_fails_a_sample`.
- Cost: a restarted node counts only from its first vote. The report's format is unchanged, so a node of 0.2.0 still lists every peer that answers.
- Limits: a fault shows after 5 epochs (log), 3 to 5 blocks (clock) or 20 views (anything else). A Byzantine node that votes until the check cannot be told from a correct one, so the signatures of these votes are not checked either.

## A node whose clock was behind served on a stalled chain

- Found by: the simulation, with seeds 893 and 990.
- Symptom: a node that booted 15 s behind answered `/serving` with 200 while its chain was stalled.
- Cause: progress was judged only by comparing a block's timestamp with the node's clock.
- Fix: a node reports `consensus_stalled` unless its own consensus has finalized a block within 5 epochs. A first fix also counted the start
  of consensus, and seeds 893, 990 and 1053 still failed. Now neither that nor a finalization from the log counts.
- Test: `a_node_whose_clock_is_behind_does_not_serve_on_a_stalled_chain`.
- Cost: a node serves only from the first block after its start.
- Still open: `shardnote status` and a gateway whose own clock is behind make the same comparison.

## An observer that reached 1 to 6 nodes called an advancing chain stalled

- **Found by** a model that fixed the same mistake for an observer that reaches no node.
- **Symptom.** The status page had `chain_stalled` for a chain whose recent blocks its gateway had verified.
- **Cause.** A node that did not answer the observer counted as one that does not vote.
- **Fix.** With fewer than 7 answers, a recent certified block counts until 4 nodes answer that they do not vote or have no quorum.
  The problem is then `nodes_unreachable`, which is critical too. No node is safe to stop.
- **Test.** `a_chain_with_a_recent_block_is_not_stalled_because_few_nodes_answer`, which failed first.
- **Cost.** After 4 nodes stop, the problem is `nodes_unreachable` until the others notice or the last block is old. Not measured.

## What `status` takes as proof that a shard advances

**Problem.** For up to 5 epochs after all nodes of a shard had stopped, `shardnote status` said "Payments work". It took any block of the
last 5 epochs as proof of progress, and waited for a new block only of the root.

| Option | Result |
|---|---|
| A shorter threshold | It only shortens the wrong answer, and a busy machine then fails healthy shards |
| Gateways report lost connections | Immediate after a crash, but blind to paused nodes, a partition that drops packets, and 4 stopped nodes of 10 |
| Wait for a new block of every chain | Right in all those cases. A healthy network answers within one epoch, as before, and a stopped shard takes up to 5 |

**Decision.** Both of the last two. The wait makes the answer right, and `nodes_lost` ends it early. The early end applies only to
shards: a gateway that has lost a zone says nothing about settlement, so the command waits until the root's reports show it.
A gateway's tips are not certified, so the wait ends after 10 epochs in any case.

The status page needed no change, because each of its reports asks the nodes.

## The status page made false statements

Found by a model that tested the page in a browser. It showed an old latency as recent and hid a long one, labelled partial counts
"since genesis", rounded 0.03/s to 0, called all chains healthy above a critical problem, stayed green while its gateway hung, and
blamed the network when the gateway alone was cut off.

**Cause.** The window ended at the newest block and followed decisions instead of mints. Labels named the intended period, not the
observed one. The headline read only the chains, and the page waited for a request to fail.

**Fix.** The window ends now, follows mints, and reports its real length. Labels say what this gateway has seen. The headline reads the
problems, and a report that is 2 epochs late is hidden. An observer that reaches no node and has no recent block reports only
`nodes_unreachable`. [status-without-light-wallets](monitoring.md#status-and-the-status-page-passed-while-members-could-not-sync-or-pay) and [miscounted-voters](monitoring.md#status-and-the-status-page-miscounted-voters) have its two other cases.

**Test.** The tests of `monitoring.rs` in the gateway, and `status_page_follows_payments_and_faults`.

**Cost.** Not measured.

## `status` passed on a stalled chain when its clock was behind

- **Found by** a model that tested wrong clocks.
- **Symptom.** `shardnote status` exited with 0 for about 10 epochs of a stall. A gateway's probes made the same comparison.
- **Cause.** One block's timestamp near the observer's clock counted as progress.
- **Fix.** `status` asks each gateway until the root's height rises or its block is no longer recent. A gateway reports `stalled` after
  5 epochs of uptime without a new block.
- **Tests.** `assesses_a_gateway`, the last step of `the_manual_leads_to_a_light_payment`.
- **Cost.** `status` takes up to one more epoch on a healthy network, and up to 10 on a stalled one.

## `status` passed while no gateway reached a shard

- **Found by** a model that tested the operator's tools.
- **Symptom.** `send` failed with `stale`, and `status --nodes` exited with 0.
- **Cause.** A shard's progress came from the root and the nodes, and never from the gateways.
- **Fix.** `status` asks each gateway for its tips, and reports `shard_not_served` for an advancing shard of which none has a recent block.
- **Test.** `assesses_a_network`.
- **Cost.** One more request to each gateway.

## `status` and the status page passed while members could not sync or pay

- **Found by** models that tested the operator's tools and the status page.
- **Symptom.** `status` exited with 0 with 3 serving operators, and while most payments were refused. It had no problem while the gateways
  distrusted each other's certificates. The page never counted operators.
- **Cause.** Both problems were warnings, and a gateway only logged that it could not reach a peer.
- **Fix.** Each gateway asks all operators for their health, with the settings of its table queries, and reports `too_few_peers`. `status`
  and the page pass the answers to one function. `too_few_operators` is critical if the network lists 4 operators, and
  `refusing_payments` if 4 nodes of a shard or most gateways report it. The latter now ends 5 epochs after the last refusal.
- **Tests.** `assesses_a_network`, `reports_operators_that_it_cannot_reach`, `reports_that_light_wallets_lack_operators`,
  `the_manual_leads_to_a_light_payment`.
- **Cost.** One request in each epoch from each gateway to each public one.
