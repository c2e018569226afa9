# Bugs: consensus and settlement

## A backlog never drained on a slow link

- **Found by** a model that tested settlement.
- **Symptom.** After a zone outage of 90 s, with 1.5 MB/s for each connection and 0.22 MB/s of reports, the oldest batch kept aging. 18,467 receipts stayed stranded, and 95% of the delivered reports were duplicates.
- **Cause.** A receiver repeated a pull every 200 ms, and after every push of its provider, while the answer was in flight. Each repeat queued another 1 MiB. The provider also kept pushing reports that followed the gap.
- **Fix.** A pull stays pending until a message continues its cursor. Only a message of that sender that arrives after the timeout repeats it, because a connection delivers in order. A sender pauses its pushes while its answers end below its head. No message format changed.
- **Tests.** `a_backlog_drains_over_links_that_are_less_than_twice_as_fast_as_the_traffic`, `a_pull_is_repeated_only_after_a_claim_that_follows_its_timeout`.
- **Cost.** A lost pull to an idle chain waits for the sender's next announcement, up to 750 ms.

### Senders that share a link

- **Found by** a model that tested the fix above. With one cap of 2.5 times the traffic for all four connections, the oldest batch aged from 11 to 29 epochs, and 85% of the reports were duplicates.
- **Cause.** All four senders were asked for every part of the backlog. The first test capped each connection by itself.
- **Fix.** After a full answer only the provider is asked, while it is at least half as fast as another sender was. A faulty provider that sends less than full answers delays no other pull. That alone failed at 1.7 times the traffic, where announcements that were queued behind other answers repeated the pulls. So a full answer also restarts the timeout of every pull.
- **Test.** `a_backlog_drains_if_all_senders_share_one_link`.
- **Cost.** On a slow link, a provider that fails during a backlog delays its receiver by up to 10 s.

### The first and the last part of a backlog

- **Found by** a model that read that test, which had been eased from 1.7 to 2.5 times the traffic. At 1.7 times, the backlog of 12 s first grew from 212 to 300 batches, and had not drained after 40 s.
- **Cause.** Until the first full answer, and after the last, all four senders were asked.
- **Fix.** From a pull of more than 8 blocks until 10 s after fewer are missing, the other senders wait for about as long as the provider's answer may need. A first attempt measured that by an old claim, and so asked all four in the middle of the backlog. Its delay depends only on its own claim and its own earlier speed, so no faulty sender can lengthen it.
- **Test.** `a_backlog_drains_if_all_senders_share_one_link`, at 1.7 times again. It drains within 22 s.
- **Cost.** A sender that announces a backlog and then stays silent delays its receiver by up to 2.9 s, or 10 s on a slow link.

## One slow sync halted a chain of 7 nodes for up to 24 epochs

- **Found by** a model that tested settlement.
- **Symptom.** After a pause of 30 s and the return of 7 nodes, chains made no block for 8 to 24 s.
- **Cause.** The interrupted sync entered a moving average, which the node applies to every peer. Its backoff rose to the maximum, a dead leader's view lasted 16 s, and no sync in that view could lower the average.
- **Fix.** The sync time is the median of the last three.
- **Test.** `one_slow_sync_does_not_raise_the_backoff`.
- **Cost.** The timeouts follow a slow disk from its second sync. Two consecutive long syncs still raise them until two fast ones follow.

## A request for a whole block had the timeout of a certificate

- **Found by** a model that read the fix of [packet-loss](consensus.md#on-lossy-links-a-healthy-network-refused-most-payments).
- **Symptom.** By reading: an answer that took over 250 ms was requested again, although `docs/timing.md` allows 750 ms.
- **Cause.** Marshal's resolver got the placeholder of `Timer::Fetch`, and nothing used `Timer::BlockFetch`.
- **Fix.** It gets that of `Timer::BlockFetch`.
- **Test.** `the_resolver_waits_longer_for_a_block_than_for_a_certificate`.
- **Cost.** Each silent peer delays such a fetch by 750 ms instead of 250 ms.

## A node reported a final conflict with an expired transaction

- **Found by** the simulation, with seed 39.
- **Symptom.** Funding never finished, before any fault.
- **Cause.** A shard's first mint expired the funding transaction. The client saw that block on one node, and sent a new transaction with the same nonce. Four nodes that were 10 ms behind still pooled the old one, and answered `Conflict`. That code is final, so the client took the nonce for used, and its next nonce could never execute. A wallet that pays again after an expiry can get the same answer.
- **Wrong guess.** The generator seemed to lack a retry after an expiry. It has one.
- **Fix.** A conflict in the pool is final only once the pool has processed the block of the new transaction's anchor. Until then the answer is `UnknownAnchor`, which clients retry.
- **Test.** `a_node_that_is_behind_reports_no_final_conflict_with_an_expired_transaction`.

## Shards accepted transfers that could not settle in time

- **Found by** a model that tested settlement, and by an overload benchmark.
- **Symptom.** While a zone drained the backlog of an outage, new transfers were late or refunded. In simulated time, 590 were late after an outage of 12 s, and 750 after a jump to three times a zone's capacity.
- **Cause.** A window opened only while the backlog's age rose, and only after the blocks of 5 leaders. Progress through batches that the node had forgotten did not count at all.
- **Fix.** Ages above 2 s open the window whatever their trend, and every new height is a sample. From the first age above 0.4 s, a wider limit applies that follows the parent's peak rate. With a threshold of 1 s, three Byzantine leaders caused refusals in the model. Any 5 blocks now count, whoever leads them, and the window of a zone holds 0.9 s instead of 1 s: without both, one transfer of the older overload test took 3,004 ms.
- **Tests.** `a_transfer_is_refused_or_settles_in_time_while_a_backlog_drains`, `a_transfer_is_refused_or_settles_in_time_after_a_jump_in_load`, `catch_up_on_forgotten_batches_opens_a_window`.
- **Cost.** A busy shard refuses transfers, same-shard ones too, until the backlog has drained. What it accepts in the first 0.4 s of a jump is not limited.
- **Not reproduced.** Refusals after the loss of a site: `every_transfer_settles_in_time_while_three_nodes_of_each_committee_are_cut_off` has 4 shards and passed before these fixes. The full size was not run.
- **A second fix.** The test of the jump passed at 445542e. After 6c22969 added an unrelated timer, 225 transfers are late in each of 6 runs, so the
  first result depended on the schedule. The limit for a jump added its base to the peak rate's share, and grew with the age at the
  overloaded parent's own rate. Now the larger of the two applies, and the age counts only at a rate with which the parent kept up. The test
  runs on 3 seeds, whose slowest transfers take 1,806 to 1,881 ms; the first took 3,137 ms before. In
  `a_transfer_is_refused_or_settles_in_time_after_a_jump_on_a_busy_zone` that fell from 3,484 to 2,191 ms. The cost in each test is 450 more
  refusals, of 3,000 transfers.
- **Still open.** [refund-behind-a-backlog](consensus.md#a-transfer-was-refunded-while-the-backlog-of-its-destination-drained).

## Long timeouts kept a failed view open

- **Found by** the simulation, with seed 1012.
- **Symptom.** After lost messages and a restart of some nodes, a shard stalled for up to 12 s.
- **Cause.** The restarted nodes had short timeouts and voted to end a view, so it could not be finalized. The seventh such vote waited for a timeout that the lost messages had raised. The same holds for a leader that dies.
- **Fix.** Rule TIME-4 ends such a view on every node. It waits 350 to 700 ms first, so that nodes with equal timeouts still expire together and raise them. That alone left gaps of 12 to 16 s in the test: a restarted node had lost the last certificate and stayed one view behind. So nodes also repeat that certificate every epoch.
- **Dead leaders.** Three of them still cost 4,850 ms, because a peer counts as unreachable only after 3 epochs, and the limit of the test had been raised from 3 to 7 s. Every voter repeats a certificate each epoch, so a leader that is silent for 1.25 epochs, while a quorum is not, has failed too. The limit is 3 s again.
- **Test.** `a_long_timeout_does_not_keep_a_view_open_that_cannot_be_finalized`. Seed 1012 proves nothing: it also passed at e24192e, since every change of the code changes its schedule.
- **Cost.** Not measured. If a proposal is lost and no node restarts or dies, its view still lasts the whole timeout, up to 16 s.

## One slow disk halted a chain of 7 nodes

- **Found by** a model that tested the timeouts.
- **Symptom.** With 3 nodes down and syncs of 1.2 s on a fourth, a shard made no block for 23 s of simulated time.
- **Cause.** Rule TIME-1 ignored the three slowest peers that answered, although the quorum needed all six. The fast nodes voted to end each view before the slow one had voted, and rule TIME-2 needed many slow views to make up for it.
- **Fix.** The backoff follows the slowest member of the fastest quorum that answers polls.
- **Tests.** `a_disk_that_turns_slow_does_not_halt_a_chain_of_7_nodes`, `one_slow_peer_counts_only_while_the_quorum_needs_it`.
- **Cost.** With 3 nodes down, a fourth can raise everyone's timeouts.
- **Second case.** If the 3 answered polls but did not vote, the gap was still 20.6 s. A peer from which no vote has arrived for 3 epochs is now left out while 6 others vote. Tests: `a_disk_that_turns_slow_does_not_halt_a_chain_with_3_nodes_that_only_answer_polls`, `peers_that_do_not_vote_count_only_while_no_quorum_votes`. Three Byzantine nodes that only repeat an old vote still leave the chain to TIME-2, which `a_disk_that_turns_slow_does_not_halt_a_chain_with_3_nodes_that_repeat_an_old_vote` requires: its gap is 14.1 s. Counting only votes for blocks was rejected without a trial: the slow node may cast none until the timeouts have risen.
- **Third case.** Three nodes that repeated an old vote still caused gaps of 14 to 17 s. They counted as voters for rule TIME-1, and as active leaders, each of which cost a timeout of 4.8 s. Only votes for current views count now.
- **Wrong guess.** [Timeout notices](../slow-voter.md) seemed to make the count of votes unnecessary. Without it the gap was 20.6 s again, because the three sent notices too.
- **Still possible.** Three Byzantine nodes that vote in every view, but too late to help, beside a fourth node with such a disk. That was not run; each of their views can cost a timeout.

## Tolerated clock errors made settlement late

Found by a model that tested the core. With 3 stopped nodes, one clock 300 ms behind and six 300 ms ahead, settlement took up to 6.7
epochs.

**Cause.** A clock may be 500 ms wrong, so two can differ by 1,000 ms. A voter refused a timestamp over 500 ms ahead of its own clock.

**Fix.** The voter waits up to 400 ms until the timestamp is current. It signs nothing that it would not have signed after a late
delivery. A larger lead would allow blocks more than an epoch ahead, and a forced correction. In simulated time, the longest of 5
settlements fell from 6.2 to 1.2 s for errors of 300 ms, and from 3.6 to 2.2 s for 400 ms. **Still open** for 490 ms: 5.3 s, and 5.5 s with a wait of 500 ms.

A model that tested this fix found that a node which voted after the wait still reported `wrong_clock`
(`nodes_that_vote_after_a_wait_for_the_timestamp_count_as_voting`).

**Test.** `settles_in_time_with_opposite_clock_errors`, whose scenario gave the figures above;
`settles_in_time_with_opposite_clock_errors_at_the_limit` is an expected failure.

**Cost.** None with correct clocks.

### The slow node ended its own wait

The test with errors of 400 ms failed after a change that only altered the schedule. With other seeds of the scheduler, the code before
that change took up to 4.9 s too, in 1 of 4 seeds, and the code after it up to 3.7 s, in 2 of 6.

**Cause.** The node whose clock is behind waited 300 ms for a timestamp, and its own view timeout ended first. A node that has voted to
nullify no longer notarizes, so the view failed, and gave no node a sample from which to lengthen its timeout.

**Fix.** Its timeout starts after the wait, but only while three members other than the leader are unreachable. Without that condition
a Byzantine leader could lengthen each of its views by 400 ms. With 8 seeds, the longest of 40 settlements is now 2.0 s. Errors of 490 ms
still take 5.3 s, because the slow node refuses those timestamps.

### The voter follows four clocks

Waiting cannot cover errors of 490 ms: each of a transfer's four blocks would wait 480 ms, and so would the block before it. Both waits
above are gone. Status polls carry the time, and a voter allows for the fourth highest lead of its peers, up to an epoch (rule TIME-8). One
of four is correct, so the voter accepts nothing that a correct node would not accept at once. With at most 3 ahead, only their own views fail.

| Rejected without a trial | Reason |
|---|---|
| Take the lead from the peers' proposals, without a new field | A leader inherits a future timestamp from its parent, so one Byzantine leader would raise every sample |
| Date blocks by the slowest clock | Heartbeats and seals would be due up to an epoch early on the other nodes |

`settles_in_time_with_opposite_clock_errors_at_the_limit` is an ordinary test now. A node that is 1,000 ms behind all others cannot be told
from that case, so it votes, and the health test uses 1,020 ms for a wrong clock.

## A timeout that was 60 epochs overdue waited for another minute

- **Found by** a model that tested settlement.
- **Symptom.** After a sync of 63 s on one of 7 nodes, the chain stayed halted for 73 s more.
- **Cause.** Commonware's timeouts are placeholders that are recognized by their remaining time, and were 120 epochs apart. After 60 epochs the leader timeout looked like a fetch timeout that had not started.
- **Fix.** The placeholders are 1,000 years apart, which exceeds the range of a system clock.
- **Tests.** `a_timeout_that_is_63_epochs_overdue_ends_at_once`, `recognizes_a_placeholder_after_a_pause_of_any_length`.
- **Cost.** Commonware's resolver charges a timeout with its placeholder, so a peer that has missed one keeps the lowest weight for longer.

## On lossy links a healthy network refused most payments

- **Found by** a model that tested lossy networks.
- **Symptom.** At 0.3% loss under CUBIC, a zone at 2,500 transfers/s refused about 70%, and settled others late.
- **Cause.** Loss limits each connection, and a zone's leader sent all its shards' outputs through one connection to each voter, which already had them. Shards did the same for 300 views after one missed transaction, and repeated gossip that was still in flight.
- **Fix.** The exchange of blocks from 8c402dd, whose `journal/packet-loss.md` compares the options. Proposals hold digests, a voter requests only the parts that it lacks, a whole block is fetched only after that, and repeats of gossip back off. Unlike there, the messages of release 0.2.0 keep their encoding, so the protocol version is unchanged.
- **Tests.** `a_zone_settles_more_than_one_connection_carries`, in which 2,472 of 2,560 transfers were late before; `a_shard_saves_more_than_one_connection_carries`; `selective_gossip_needs_no_whole_block_and_keeps_views_short`.
- **Not shown.** On real processes with 0.5 MB/s for each connection, refusals fell from 18,277 to 375 of 37,500 and refunds from 5,286 to 0, but the median was 7.6 s and the generator left 3,561 unsent. Each is one run, at a load average of 140 to 345 on 32 cores. [gateway-behind-a-busy-chain](gateways.md#on-lossy-links-a-gateway-fell-behind-a-busy-zone) has a further cause.
- **Cost.** A faulty node that gossips selectively adds a round trip to a view, which the bound of 2,910 ms does not include. It also caused [partly-upgraded-zone](consensus.md#a-partly-upgraded-busy-zone-delayed-payments).

## A partly upgraded busy zone delayed payments

- **Found by** a model that tested the fix of [packet-loss](consensus.md#on-lossy-links-a-healthy-network-refused-most-payments), which caused it.
- **Symptom.** With 6 of a zone's 10 nodes upgraded from 0.2.0, it fell from about 10 blocks a second to 0.9, and transfers took up to 7.6 s.
- **Cause.** Release 0.2.0 ignores a zone's abbreviated proposal, so the views of the upgraded leaders failed. It also ignores a request for the parts of a block.
- **Fix.** A node announces to its committee that it decodes these messages. A member without an announcement gets a zone's blocks whole, and is asked for whole blocks. An announcement ends with another message of that member over 4 epochs later, so a downgrade is noticed and a pause is not mistaken for one.
- **Test.** `a_partly_upgraded_zone_settles_in_time`: of 1,000 transfers, 475 were refused and 517 late before. In one run on real processes at 250 transfers/s, the zone made 16.5 blocks a second with 0, 6 and 10 upgraded nodes, and the slowest transfer took 1,390 ms.
- **Cost.** One message of 3 bytes to each member in each epoch. A restarted leader sends whole blocks until the next announcements.

## A transfer was refunded while the backlog of its destination drained

- **Found by** a model that tested settlement.
- **Symptom.** After a zone outage of 120 s, 11 transfers from an idle shard to the busy one were accepted and refunded, although all chains were running.
- **Cause.** A shard's mints reach the root in its reports, which rule REPORT-2 keeps in order. Until the backlog is shorter than 10 epochs, rule MASK-1 therefore clears the bit of a shard that mints on time. Wallets refuse such a payment by rule WALLET-3, so it takes `--allow-delay` or another client. The amount returns, and the fee is lost.
- **Fix.** Rule MASK-6. A seal that decides a batch of over 3 epochs marks its shard as draining in the root's header, for `refund_timeout`. A draining shard keeps its bit.
- **Tests.** `a_transfer_is_not_refunded_while_the_backlog_of_its_destination_drains` failed before, and `a_shard_keeps_its_bit_while_its_backlog_drains` covers the rule's edges.
- **Cost.** 4 bytes in each header of version 4, and 9 in a root header for each draining shard. A shard that fails while it drains keeps its bit for 10 epochs after its last late batch, as it does after its last mint. Those receipts are minted when it returns.

| Option | Finding |
|---|---|
| The source refuses transfers to that shard | It cannot see a destination |
| Every shard refuses all transfers while any backlog drains | One zone's outage, or one captured shard, would stop the whole network |
| A zone takes the oldest report of all its shards first | It helps no source in another zone, and one shard's backlog would delay its neighbors |
| Set the bit of a shard whose batches the same seal decides | It needs no state, and was first thought to work. But a seal can hold the source's zone without the destination's, and a shard that reports on time without minting would never be refunded |
| A zone also cites each shard's newest header, out of order | The root would know the true mint. It needs a second kind of report and a second status of each shard, in both tiers and in pruned blocks |
| **Remember the last late batch of each shard** | **Chosen.** The state is in the header, so pruned blocks and snapshots need no change |
