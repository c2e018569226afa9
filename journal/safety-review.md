# Safety review

A language model that wrote none of the code read it for ways to create money, spend twice, both mint and refund, strand
money, lose a saved transfer, make an honest node equivocate or halt, or make a wallet show a wrong balance or pay twice.
**This is not an outside audit.** Every finding comes from reading; none was observed on a running network.

## What was read

| Part | Read | Not read |
|---|---|---|
| `proof`, `pairing` | Circuit, gadgets, setup, prover, batch verifier, ceremony; the IFMA kernel's decoding, subgroup checks and Miller loop | FFT and multi-scalar multiplication; the kernel's field towers and final exponentiation, which tests compare with blst |
| `protocol`, `ledger`, `store` | Every rule of `docs/protocol.md`, encryption, trees, the IFMA Poseidon's bounds, the archive | Generation of the Poseidon constants, payment requests |
| `node` | Consensus adapter, vote log, vote mark, rejoin, snapshots, mempool, delivery, transport | Committee changes, which did not exist yet |
| `gateway`, `wallet` | Follower, archive, verdicts; sync, reservations, submission, balance | Rate limits, light wallets, payroll, disclosure |

No way was found to create money, spend twice, both mint and refund, or make a wallet pay twice or show a wrong balance.

## Fixed

| Problem | Fix | Test |
|---|---|---|
| A repeated `Corrupt` error deleted the history. The second quarantine replaced `store.corrupt` with the almost empty new store. A cause that all nodes share, such as a panic while opening or a bug in execution, would have removed every copy | The larger store stays. Nodes and gateways share `quarantine_store` | `a_repeated_quarantine_keeps_the_larger_store` |
| A node without its vote mark took its bound from 6 peers. They may share only 3 members with a certificate's other signers, so 3 Byzantine and 3 partitioned peers could make it vote twice in a view. This needs a fourth fault, the node itself | 7 peers. A rejoin needs 7 other voters anyway | `three_byzantine_and_three_stale_peers_do_not_lower_the_bound` |
| A committee that notarizes without finalizing (7 nodes left, one too slow) added a block in every view. After 4,096 of them, about half an hour, no archive could prove the first ones, so their batches and all later ones would never settle | Beyond 32 unfinalized blocks, each delays the next by 1/16 epoch more. A day adds fewer than 2,000; recovery takes 6 s longer after 5 minutes and 100 s longer after a day | `a_day_without_finalization_adds_fewer_than_2000_blocks` (the delays only) |
| A Byzantine node could give a gateway or a backfilling peer valid blocks whose nearest certificate is more than 4,096 headers away. The archive stored them and could never serve them, which stops restores and audits there | CERT-4 limits a segment to 4,096 headers | `rejects_a_segment_whose_certificate_is_too_far_for_an_archive_to_serve` |
| A gateway exited on a full disk, and on damage that makes fjall panic | It starts again every 2 s; the store turns the panic into `Corrupt` | `resumes_after_a_full_disk`, with a file size limit of 0 |

The path of a proving key was defined twice and is now only `proof::get_key_path`.

`shardnote-bench` enables `test-support` in a workspace build of `shardnote` too. That feature only adds four `testing`
modules: no other code is conditional on it, and `nm` finds no symbol of them or of the simulator in that binary.
Since then the feature has gained a cache of verdicts; see the third review.

## Assumptions about libraries

| Library | Assumption | Result |
|---|---|---|
| Commonware 2026.10 | A block is verified only on a certified parent. Otherwise an invalid parent would be reported as a corrupt store | Holds with rotating leaders while `TimestampCheck` does not forward `prepare`. **Stable leaders or handoffs would break it** |
| | A vote is synced before it is sent, the floor is journaled, and pruning follows a journaled finalization | Holds |
| | Marshal prunes its block cache only behind acknowledged heights, so its archives may be in memory | Holds |
| | Notarizations may be volatile | Holds: the voter reports them again on replay |
| | A block's embedded view, leader and parent are checked before the notarize vote | Holds |
| fjall 3.1.14 | A failed journal write is returned and poisons the store; replay does not overwrite ingested entries | Holds |
| | A snapshot never sees part of a batch | **False** if a compaction ends during the commit, because it raises the visible sequence number. Harmless here: a head's snapshot is created by the only writer, and the archive writes a certificate after its block and header |
| blst | It starts no threads and selects instructions at run time; no identity reaches a Miller loop | Holds (`no-threads`, `portable`) |
| groth16 | | Only tests use it, as an independent verifier |
| tonic 0.14 | The default limit of 4 MiB on a received message | Clients raise it to 64 MiB, above the largest epoch (18 MB); requests stay near 2 MiB. Timeouts are the caller's own |

## blst, tonic, hyper and h2

A second reading, against the sources of blst 0.3.17, tonic 0.14.11, hyper 1.13.1 and h2 0.4.21.

| blst | Our use |
|---|---|
| Decompression accepts the identity; blstrs adds the subgroup check | Proofs and verifying keys reject the identity. Ceremony lists allow it on purpose. Proving keys are read unchecked, after their digest |
| `miller_loop_n` panics on no pairs, and unlike the single loop has no case for the identity | Empty input returns 1. A weighted point is never the identity, and key terms that are get filtered |
| `mult` and `p1_affines::from` index element 0 | Every call checks for an empty input |
| Below 32 points, `mult` inverts a table in one batch, which one identity would spoil | Terms are filtered, or are decoded points that exclude it |
| `p1_affines::from` maps the identity to zeros | That is blstrs's identity too |
| `mult` reads `ceil(bits / 8)` bytes for each scalar and sizes its own scratch | 24 bytes for weights below 2^192, 32 for 255 bits |
| `no-threads` gives a pool of one; `portable` defines `__BLST_PORTABLE__` | Both crates that name blst set both, and features are additive |

No mismatch was found in blst.

| tonic, hyper, h2 | Result |
|---|---|
| A reset stream drops its handler, but not a blocking task | **Mismatch.** The client's read permit was released and the server's was not, so one client that cancelled requests could occupy all 16 readers, in place of 4. Fixed; `cancelled_reads_count_against_their_client_until_they_end` |
| A message above the decoding limit is `OUT_OF_RANGE`, made by the receiver | **Mismatch.** An oversized response was reported as a rejected request. It is now `InvalidResponse` |
| Cancellation during a write | No handler writes. A submission runs on its own task |
| Sending has no size limit, and a server decodes 4 MiB | Request bodies are cut off at 2 MiB before tonic sees them |
| The connect timeout covers neither DNS nor, without a proxy, TLS | TLS has its own timeout, and every call is inside one |
| A client pings only while a stream is open; a server always | A dead idle connection costs one request and is closed within 25 s |
| A server has no timeout for TLS or the HTTP/2 preface | Ours: 10 s each, off the accept loop. HTTP/1 headers get hyper's 30 s, because a timer is set |
| 1,024 streams for each connection | A client queues the rest, inside their timeouts |
| h2 closes a connection after 20 resets of unaccepted streams, or after too many small unread frames | The first can hit a gateway after a node's pause; the error is retryable. The second allows half the connection window, and exempts final frames |

Not fixed: only response frames of 16 KiB or more have a send timeout, and an idle connection that answers pings stays open. Both are
within each client's limits, but about 64 addresses can hold the server's unsent bytes, and 128 its connections.

## Open

- fjall reports a torn last batch as corrupt if its end marker reached the disk before its middle. Such a power loss costs the
  node a download of the state. If it hit all 10 nodes, an operator would have to truncate one journal in `store.corrupt`.
- A node votes while the scan for lost nullifiers is still running, so until it ends such a node counts as Byzantine.
- Voters do not enforce the delay after 32 unfinalized blocks, so Byzantine leaders can ignore it.

## Second review: the log, key changes, corrections, block version 2 and history

A language model that wrote none of these rules read them against their code. **This is not an outside audit either.** Each finding
below was reproduced by a test that failed before its fix. The same model wrote the fixes, and the third review read them.

It read the ledger, the certificates and key changes, the node's log, consensus adapter, recovery, clock and migration, and most of
`history`. It did not read the changes to `store`, the frame files of `history`, the transport, the mempool or the audit's use of citations.

### Findings

| Problem | Fix | Test |
|---|---|---|
| LOG-3: a block and its finalize vote shared one write. A power loss could keep the short vote and tear the long block, and the restart would then use the vote. All nodes write at about the same time, so by reading, a final block could survive only on its leader | The block enters the log before the notarize vote. If it is still unsynced at the finalize vote, it gets its own sync first | `keeps_every_synced_vote_and_block_through_torn_writes_failed_syncs_and_damage` |
| STATE-3: while one correct node is slow, 3 faulty nodes can withhold their finalize votes and finalize alone. Once 33 blocks ahead, they served no blocks and an invalid snapshot, which is merged before it is verified. That overwrote intact states. With all of them overwritten, the committee would execute its chain again from height 0 | A node that can vote takes no snapshot from 3 or fewer peers within 4,096 blocks | `three_peers_that_finalize_alone_cannot_overwrite_the_state_of_the_others` |
| Each further certificate of those nodes made the others stop voting again. While one correct node is stopped they get more certificates, so by reading this could go on for good | After a withheld height, only 4 peers can stop a node until its chain has passed that height | `three_peers_that_finalize_alone_interrupt_the_votes_of_the_others_only_once` |
| LOG-6: a node without its log that booted with a slow clock took the old head for a block proposed 60 epochs after its start. It entered `voting` in a view in which it had voted | That block must also be 60 epochs after the first verified tip | `a_node_that_boots_with_a_slow_clock_does_not_take_an_old_block_for_a_new_one` |
| SEAT-8: a chain's state has no key change until a block of version 2 records it. Until then, as after the upgrade, one faulty leader could cite a report that replaced genesis keys had signed, although every voter knew the changes. Release 0.1.0 refused it. The same holds for a mint, which would create money | Voters again apply SEAT-4 and SEAT-6 before the notarize vote. They do not apply SEAT-5, with which 3 faulty nodes had stopped a zone | `a_parent_votes_for_no_report_of_a_replaced_committee_that_its_state_still_accepts` |
| The migration deleted the old vote journal and block cache unread if the key had been moved without its vote mark | They stay until a log has been written | `migrates_the_votes_and_blocks_of_each_release` |

Two wrong starts: a flipped last byte made the snapshot undecodable, so it overwrote nothing. And one check at the end of the test
passed, because the nodes had by then copied the state from a peer that was not yet overwritten. The test now checks every 50 ms.

### Found sound, by reading

| Question | Reason |
|---|---|
| Can a vote's id be synced without its journal entry? | Simplex appends to one section in each iteration, and syncs it with one write. Creating a section syncs nothing |
| Can the journal lose a vote above the floor? | It is pruned only after a later finalization is in the same or an earlier record |
| Does a logged block skip verification after a restart? | No. `certify` executes and verifies it again, and marshal keeps several blocks of one view |
| RESUME-1 with heights that fell in a power loss | A voting peer's open view comes from its log, not its store. A peer with an intact log that does not vote blocks the resume |
| Can faulty leaders cause a correction? | Two quorums share a correct voter, which accepts a parent at most 0.5 epochs ahead and a correction at most 2 behind, at any backoff. A correction needs 4. The third review read these values |
| Can an expired transaction become valid again? | The block that expires an anchor deletes it, and a correction deletes all others |
| MASK-2, SEAL-1 and SEAL-2 across a correction | The differences saturate at 0. A batch is still decided once, so clocks choose only between mint and refund |
| Can a clock cause early pruning? | Pruning also needs active time, to which a seal adds at most 2 epochs |
| One encoding for each value | The output's flag is a bit that no field element has. Unknown header and certificate versions are refused. A certificate with other attached changes makes its block differ from the executed one |
| An upgrade with blocks in flight | Blocks of version 1 execute under their own rules, and the first correct leader ends that version. Every correct shard block of version 1 passes REPORT-4 |
| Pruned blocks | The header commits to all that remains, masks and trees are computed again, and a block that records a key change stays whole |
| History repair | Files are deleted only after their replacement is synced, read back and renamed. Fetched frames must link to the stored child |

**SEAT-5's transition** is needed: a node that has not restarted can hold only a certificate with the old key, and a parent cannot skip a
batch. It is sound only if each replaced key counts as one of the 3 faulty members during that time. One stolen replaced key and 3
faulty members can certify a block that the committee abandons. Replaced keys alone forge nothing, because at most 3 count.

### Changed tests

| Test | Verdict |
|---|---|
| Gateway `acknowledges_a_payout_only_if_four_nodes_accept_it` | As strict: the same rows, run in sequence |
| `resume.rs` | Weaker: no test covered a rejoining peer with an intact log any more. Added `does_not_resume_below_the_intact_votes_of_rejoining_peers`. `resumes_from_one_store_when_every_vote_is_lost` now keeps unsynced writes, because the promise is weaker; see below |
| `slow_sources.rs` | As strict: the assertions are unchanged, and the gap grew with the frames |
| The log's property test | Weaker: its reason, that no vote depends on a block of a torn write, was false. See the first finding |
| `rejects_a_double_spend_across_unfinalized_blocks_and_after_a_restart` | As strict for double spends. The power loss tests cover unsynced blocks |
| `settles_after_33_key_changes_on_any_tier` | The assertions are unchanged, but it no longer covers a first view below a vote of the old key |
| `a_timestamp_far_ahead_of_the_voters_clocks_gets_no_quorum` | The bound on the lead is unchanged. But leaders now wait, so no voter refused a timestamp in it. Added `voters_refuse_the_timestamps_of_three_leaders_with_wrong_clocks` |
| Simulation `overload.rs` | Stricter: an empty block no longer ends the throttle |
| SEAT-5 | They test both limits of the new rule exactly. The deleted test of a parent's votes is back, for SEAT-4 and SEAT-6 |
| Circuit equations and Jacobian | Only additions, with a control that removes constraints. Since release 0.1.0 the circuit's source has changed only in two getter names |

## Third review: the open findings and the unread parts

Another language model fixed four findings that the second review had left open, and one of its own. **This is not an outside audit,
and nobody else has read these fixes.** Each fails its first listed test when it is disabled.
They were tested in memory and on the deterministic runtime, not with the real binaries.

### Fixes

| Problem | Fix | Test |
|---|---|---|
| PRUNE-2: backfill checked a pruned block's age only by timestamps, so a faulty source could make a zone drop the outputs of a shard that is cut off | A pruned zone block with batches needs the active time that the archive's own pruning needs | `a_zone_keeps_the_outputs_of_a_shard_that_is_cut_off` |
| LOG-5: after a power loss of the whole committee, a node answered and could report ready from an older head | It votes at once, but is `catching_up` to clients until its head has reached the view of its last finalize vote | `no_signer_of_a_saved_block_answers_from_an_older_head_after_a_power_loss` |
| STATE-3: with 4 peers ahead, a faulty one could overwrite an intact state with an invalid snapshot | Up to 2^20 changes are staged in memory, and written once the hash matches | `installs_only_a_valid_snapshot_and_then_backfills_the_history`, `staging_ends_only_after_overflows_of_four_sources_or_all_candidates` |
| LOG-6: 3 faulty and 3 partitioned peers could present an old block that is dated in the future as a new one | The block must be above the certified heads of 7 peers | `a_recent_timestamp_ends_a_rejoin_only_after_seven_peers_have_reported` (the rule only; it builds no future-dated chain) |
| PRUNE-3: the audit compares a citation only with a block that it has executed. A captured zone could give a forged batch a height far above its shard's, and once that block was pruned the audit did not compare the batch | A batch above its shard's reported height is a violation | The last row of `finds_a_false_mask_or_batch_in_a_pruned_block` |

Options not taken: waiting for the newest logged block in LOG-5 would make a node refuse reads in most stalls, because the last proposal
is then not final. Downloading a snapshot twice, first for its hashes, doubles the time and needs a source that can repeat one height.

The LOG-6 fix has a cost: a node without its log does not vote while only 6 peers report their last view.

### Read without a fix

| Part | Result |
|---|---|
| The second review's fixes | They do what they claim. A signer index out of range in an unverified certificate causes no panic. See item 6 below |
| The pause after a failed dial | It lasts at most 2 s, affects only outbound dials, and expired entries are removed. Its unit test covers the pauses, not two peers that dial each other |
| `store`: links between batches, `clear_table`, iterators, cache eviction | A link shares its batch's write. A missing or undecodable link leads to a verification of the state, not to trust |
| History's cells, frames and frame files | Checksums depend on the file and the offset, sizes and decompression are limited to 64 MiB, and a scan always advances |
| Gateway checkpoints | The head is verified as a tip, and the frontier against its header. See items 7 and 8 |
| The audit's citations | One finding, above. A cited block of a chain that is stale, invalid or not selected is not compared, by design |
| SEAT-3 with a first view in the past | The committee stops accepting the old key before verifiers do. Single votes still need the new key. See item 9 |
| The simulation's cache of verdicts | A workspace build compiles it into signature and proof verification. Only `run_with_cache` enables it, for one thread |

### Still open

All of these come from reading. The first review's open items are unchanged.

1. **If operators abandon an approved key change, its holder can make a parent record it, and that cannot be undone.** The holder adds its
   signature to a real certificate, because no vote names the keys in use. `docs/operations.md` therefore forbids abandoning a change.
   Proposed design: a chain's header names its own last change, and a node votes for it only if it has applied that change. The new key
   counts only after such a block is final, and verifiers and parents learn the change from that header. This needs a new block version.
2. A snapshot is still written before it is verified if the certified entry counts differ by more than 2^20, or if 4 sources or all
   sources have exceeded 2^20 changes. Proposed design: stage the changes in a file. No test downloads a snapshot that exceeds the limit.
3. After a power loss, a node that had no finalize vote for the last blocks can still answer from before them until they are replayed.
   Signers of their certificates cannot. `NodeHandle::get_head` returns the certified local head in every phase.
4. LOG-6 still trusts a future-dated block if no correct peer among the 7 has finalized it. Proposed design: the node sends a random
   value, and waits for a final header that contains it. That needs no clock, but a new block version.
5. If 7 logs are lost in a power loss, the stores may lack about 32 saved blocks. The resume procedure compares heights first.
6. A block now enters the log before its notarize vote, and leaves it only when the synced head passes its view. While views advance
   without a finalization, the log's memory and files grow by each such proposal. Proposed design: drop old blocks without a notarization.
7. A gateway's follower, unlike its backfill, checks a pruned block only by its clock. It follows at most about 256 blocks behind a
   known tip, so this needs a chain that stopped for two days, a wrong clock, or a stream that arrives before the first tip.
8. Before a checkpoint, a gateway compares its last block with the first node that proves one at that height. If none does, it continues.
9. SEAT-3: a replaced key now counts in its committee's certificates for 786,432 blocks after the new key has signed, even after all nodes
   have restarted. Until the new key signs, only 3 further changes end that. A stolen old key and 3 faulty members can fork the chain meanwhile.
