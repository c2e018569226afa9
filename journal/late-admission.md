# Shards accepted transfers that could not settle in time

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
- **Still open.** `refund-behind-a-backlog.md`.
