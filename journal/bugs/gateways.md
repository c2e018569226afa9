# Bugs: gateways

## A faulty node could acknowledge a payment and drop it

- **Found by** a model that read the code.
- **Symptom.** The client got `Ok` for a retail payment that every correct node had refused as overloaded.
- **Cause.** The gateway replied after the first acceptance.
- **Fix.** It waits for 4, as for payouts. The first fix still let one suffice if no further node answered and fewer than 4 had refused, which a second reader found. That case now gets `Unavailable`; the payment is forwarded all the same.
- **Tests.** `does_not_acknowledge_a_payment_that_only_three_nodes_accept`, `forwards_but_does_not_acknowledge_a_payment_if_three_nodes_answer`.
- **Cost.** The reply waits for the fourth node, and a quarter of an epoch for a silent one; not measured. More payments that are reported as `Overloaded` or `Unavailable` are saved nonetheless.

## A 2 KB frame cost its receiver 100 MiB

- Found by: a model that reviewed the code.
- Symptom: faulty nodes answered `GetFrame` with 1.7 million compressed empty segments, and a gateway's memory rose to 900 MiB.
- Cause: the decoder allowed 64 MiB and any number of segments.
- Fix: it refuses more than 256 segments before it expands them, and more than 16 MiB.
- Test: `refuses_a_response_that_expands_beyond_one_frame`.
- Cost: none.

## On lossy links a gateway fell behind a busy zone

- **Found by** a model that tested lossy networks.
- **Symptom.** With 0.5 MB/s for each connection and 1,250 transfers/s, the gateway was over 120 blocks behind the zone after 30 s, and 1,706 transfers took over 3 epochs. That is one run, at a load average of 75 to 103 on 32 cores.
- **Cause.** A gateway read each chain over one connection, and the zone's blocks need about 0.9 MB/s. The history checker's final read also failed, because a segment of 4 MiB needs longer than its timeout.
- **Fix.** After a late block of 16 KiB or more, a stream uses 4 connections to its node, each with every fourth block. `StreamBlocks` has the field `stride` for that, as in 8c402dd, and here a response header confirms it, so that nodes of 0.2.0 still work. The stream changes over by itself, so it need not win a race first. A node's streamed segments have at most 1 MiB.
- **Test.** `late_and_large_blocks_arrive_on_several_connections`: one connection carried all 1.03 MB before.
- **On real processes.** The same run followed twice, at a load average of about 120, and the gateway kept up with the zone in both. With real disk syncs, 165 of 37,500 transfers were refused, the p99 was 2,668 ms, and the slowest took at least 3,200 ms. With syncs that did not wait for the shared disk, none was refused, and the slowest took 2,102 ms. Proofs were simulated and really verified.
- **Cost.** 4 further connections for each stream of such a chain. A slow source of it is raced every 2 epochs instead of twice in an epoch. Speed was not measured.

## A gateway never caught up on a link with 3 times its traffic

- **Found by** a model that tested nodes and gateways on capped links.
- **Symptom.** After a stop of 12 epochs, the gateway filled its link and was still 14 to 23 epochs behind 65 epochs later.
- **Cause.** The follower took a segment that was still arriving for silence, and requested it from up to 10 nodes. The backfill abandoned
  a frame after 3 epochs, however fast it arrived.
- **Fix.** Streams count their bytes. Of several that are in the middle of a segment, only the fastest stays open, and such trials become
  rarer while they last. A node's frame gets more time while it arrives at the minimum rate, as a gateway's does.
- **Test.** `a_slow_download_is_not_repeated_from_every_node`. In one rerun of the first case, the gateway served within 4 epochs and was ready within 12.
- **Cost.** A source that stops in the middle of a long download is replaced after up to one epoch instead of an eighth. Two faulty nodes
  that hold a trial among themselves can delay a chain by 4 epochs, and three by 12, while no correct node's stream is open.

## Gateways lacked the last blocks of a stopped chain

- **Found by** models that tested outages and pruning.
- **Symptom.** A gateway that had missed the newest blocks of a chain that then stopped failed the wallets of healthy shards, while
  `/ready` was 200. After pruning, so did a new gateway that reached no node of one shard.
- **Cause.** Only the streams of voting nodes extended an archive. The backfill asks other gateways, but only below the archive's head.
- **Fix.** After 2 epochs without a streamed block, the follower also asks the other gateways, and the history of nodes that do not vote.
  `tables_behind` and `seal_missing` fail `/ready` while blocks are still missing. `no_block_stream` keeps a gateway that reaches only
  other gateways from `/serving`, since it cannot forward payments.
- **Tests.** `takes_the_last_blocks_of_a_stopped_chain_from_another_gateway`, `takes_the_last_blocks_of_a_stopped_chain_from_a_node_that_does_not_vote`,
  `takes_the_pruned_blocks_of_an_unreachable_shard_from_another_gateway`, `is_not_ready_without_a_seal_that_a_shard_has_minted`.
- **Cost.** Two requests to other gateways in each epoch for each stalled chain. Not measured.
- **Left open**, until [root-blocks-in-zones.md](../root-blocks-in-zones.md). If no gateway has a root block that the shards have minted, and no root node answers, wallets wait for one root node
  (`root_outage_blocks_wallets`). A shard block holds only the seal, not the decisions that give the receipt tree its leaves, so the block
  cannot be rebuilt. Serving an older checkpoint would help only until its anchor expires.
  The wallet's verifier cannot avoid this: an anchor commits to the minted receipt root (TREE-3), and a path from a received note to
  that root needs the missing leaves. Two partial remedies were not built: a sync that continues over missing seals that add no leaf,
  and a gateway that derives the leaves from the zones' blocks and checks them against the minted seal.

## Three faulty nodes could choose the code of a rejection

- **Found by** a model that reviewed the gateway.
- **Symptom.** By reading: with 3 false `Expired` and one true `Conflict`, a gateway called a saved transaction expired.
- **Cause.** Any 4 rejections were final, and the most frequent code won.
- **Fix.** The gateway asks on until 4 nodes agree on a code. If none do, it answers `Conflict` if a node has, and otherwise a retryable code.
- **Test.** `three_nodes_cannot_choose_the_code_of_a_rejection`.
- **Cost.** A rejection takes further requests while nodes disagree.

## A checkpoint could hide a replaced history

- **Found by** a model that reviewed the gateway.
- **Symptom.** By reading: a gateway over 256 blocks behind continued from another history's head without `archive_conflict`.
- **Cause.** The first node that proved a block at the archive's height decided, and silence counted as agreement. With
  `keep_whole_blocks`, a pruned block counted as silence.
- **Fix.** A checkpoint needs 4 nodes that prove the archive's newest block, whole or pruned. Until then the gateway follows block by block.
- **Test.** `a_replaced_history_is_reported_although_only_a_faulty_node_answers_at_first`.
- **Cost.** A gateway catches up more slowly while fewer than 4 nodes hold its newest block, and not at all if nobody holds the next one.

## Default limits locked out the members behind one address

- **Found by** models that tested gateways under load and reviewed their limits.
- **Symptom.** With 100 watching wallets at one address, another wallet's `balance` and `send` failed there. By reading, 32 addresses filled
  `max_buffered_bytes`, small responses stayed buffered without a timeout, and one client could fill the queue of table queries.
- **Cause.** The limits of an address fitted one wallet, and the shared limits had no reserve.
- **Fix.** An address may have 1,024 connections, 2,048 requests in progress and 4,000 requests/s; its limits of bytes and transactions are
  unchanged. The last quarter of `max_buffered_bytes` is for clients that hold at most 64 KiB. Every response frame has the send timeout.
  A client may hold no more of the query queue than remains free.
- **Tests.** `default_limits_admit_100_wallets_behind_one_address`, `many_large_clients_leave_room_for_a_small_request`,
  `only_an_unsent_frame_times_out`.
- **Cost.** One address can cause 20 times as many requests. Not measured.
- **Follow-up.** [unread-responses](gateways.md#unread-responses-delayed-other-members-and-overfilled-the-buffer).

## The follower archived a zone block that was pruned too early

- **Found by** a model that reviewed the gateway.
- **Symptom.** By reading: one faulty node could stream an old zone block without the outputs that a stopped shard still needed.
- **Cause.** The follower checked rule PRUNE-2 by its clock alone. Only the backfill checked that the shard had minted since.
- **Fix.** Both call `History::check_outputs`, the follower with the newest certified head.
- **Test.** `archives_no_streamed_zone_block_that_is_pruned_before_its_outputs_may_go`.
- **Cost.** A new gateway takes a zone's pruned batches only once one node of that zone has shown its head.
- **Still open.** The restarted nodes of a stopped zone serve no head, so `takes_the_pruned_blocks_of_a_stopped_zone` is expected to
  fail. A fix would take the newest certified header from their histories or from another gateway; it was not tried.

## A gateway that was behind on a capped link did not catch up

- **Found by** a model that tested the fix in [gateway-behind-a-busy-chain](gateways.md#on-lossy-links-a-gateway-fell-behind-a-busy-zone), which caused it.
- **Symptom.** After a pause of 8 s on a link with 1.6 or 1.8 times its traffic, a gateway's lag grew to 30 s.
- **Cause.** The backlog was striped although the link was the limit. Stripes share the link, so their gaps exceeded the hedge delay, and the gateway opened about 10 connections per second for the same blocks.
- **Tried.** A longer hedge delay and fewer races left about 1.5 connections per second, but the lag still grew. That remaining overhead was not isolated.
- **Fix.** A block older than 3 epochs ends striping, so one connection reads the backlog in whole segments. Striping starts again only if the lag is below that and grows. With a factor of 1.6, the gateway was current after about 52 s, and one without striping after 43 s, in one run on a loaded machine.
- **Also.** The replayed nodes of `shardnote-bench catch-up` served no frames, so each striped stream failed and was reopened. They now serve single blocks.
- **Test.** `a_backlog_arrives_on_one_connection`.
- **Cost.** A lag below 3 epochs on a capped link may grow to that before it shrinks, or persist. If one connection is slower than the chain, a gateway that is over 3 epochs behind recovers only by a checkpoint. `a_backlog_arrives_on_several_connections_if_each_is_limited` is expected to fail for that reason.

## Tables in use are outside `table_cache_bytes`

- **Found by** a model that reviewed the gateway.
- **Symptom.** A query holds the tables that it reads or builds, although the cache has refused or evicted them. Each worker can do so at once.
- **Cause.** The cache counts its entries, not the tables that are alive.
- **Narrowed.** The manifest states each table's size, so a pass now reserves its missing tables from an eighth of the setting, and waits otherwise.
  The excess no longer grows with the workers.
- **Not fixed.** One step that is larger than that eighth runs alone, and exceeds it. The open page and the window exist in no file, so streaming
  from files would not cover them either.
- **Test.** `tables_that_a_query_reads_stay_within_the_limit_of_the_cache` is expected to fail.
- **Cost.** The cache is an eighth smaller.

## The gateway's transaction index had no bound after a timestamp correction

- **Found by** a model that reviewed the gateway.
- **Symptom.** By reading: `SubmitAndFollow` with an anchor dated in the future indexed every later block, and none was evicted.
- **Cause.** The index bounded timestamps only from below.
- **Fix.** Anchors and entries that are dated over one anchor window after the tip are outside the index.
- **Test.** `the_stream_ends_for_an_anchor_whose_date_was_corrected`.
- **Cost.** After such a correction, a transaction with an earlier anchor cannot be followed; a sync finds it.

## Unread responses delayed other members, and overfilled the buffer

- **Found by** a model that fixed the limits of shared addresses.
- **Symptom.** One connection that read nothing blocked every read at its address for 120 s. With 40 such addresses, a gateway held 21.8 MB of responses under a `max_buffered_bytes` of 16.8 MB.
- **Cause.** Unsent bytes were counted only for each address, and waiting requests held the address's 4 permits to read. The pool was checked before a read, when its size is unknown, so large responses took the quarter that is kept for small ones.
- **Fix.** Bytes are also counted for each connection, and a request waits before it takes a permit. A connection without unsent bytes proceeds beyond its address's limit while under a quarter of the pool is in use. The pool is checked again with the response's size.
- **First attempt.** It released a read's permit before the result was counted, so `stops_reading_for_a_client_that_does_not_receive` failed once under load, with 41 MB. A read now runs on its own task, and its result counts from its end.
- **Rejected.** Closing a connection that makes no progress: behind a proxy's buffers, a slow phone looks the same for many seconds.
- **Tests.** `unread_responses_delay_no_other_connection_of_their_address`, `many_addresses_that_read_nothing_leave_room_for_small_responses`, `many_connections_exceed_their_clients_limit_only_in_the_spare_buffer`.
- **Cost.** An address with many connections can hold a quarter of an otherwise empty pool, in place of 8 MiB. A refused response has already been read. Not measured.
- **Still open.** A member whose unread connections hold that whole quarter still delays its address, and some dozens of such addresses make a gateway refuse responses above 64 KiB. A server cannot tell those from as many slow members.
  `many_unread_connections_delay_no_other_connection_of_their_address` and `many_addresses_that_read_nothing_leave_room_for_large_responses` are expected to fail.

## One connection made a gateway refuse every other client

- Found by: a model that reviewed the code.
- Symptom: 96 unread table queries buffered 409 MB for a client whose limit is 8 MiB, and other clients got `max_buffered_bytes is reached`.
- Cause: the limit was checked while decoding the request, when no answer existed yet.
- Fix: the answer's size is reserved before its job is queued. The reservation lasts until the response is counted, or until a cancelled job has left the queue. A client holds at most a quarter of `client_max_requests` reservations, so it cannot fill the queue either. A manifest counts while it waits for the peers.
- Test: `computes_no_answers_beyond_the_buffer_of_a_client_that_does_not_receive` in the gateway's tests.
- Cost: under default limits, one address has 2 of the largest queries in progress at a time, and each of 5 operators has 13 at a peer. Each query resolves its manifest twice.

## A gateway with `keep_whole_blocks` downloaded pruned heights without end

- Found by: a model that tested pruning.
- Symptom: up to 140 refused frames a second, each logged and counted as a node's invalid response.
- Cause: `InsertError::Pruned` was treated as a forgery, and the same source was asked again after half an epoch.
- Fix: it is no invalid response, and the backfill asks that source for those heights again only after 3,600 epochs.
- Test: `archives_no_pruned_block_of_any_age_with_keep_whole_blocks`, which used to require the invalid responses.
- Cost: none.
