# One slow disk halted a chain of 7 nodes

- **Found by** a model that tested the timeouts.
- **Symptom.** With 3 nodes down and syncs of 1.2 s on a fourth, a shard made no block for 23 s of simulated time.
- **Cause.** Rule TIME-1 ignored the three slowest peers that answered, although the quorum needed all six. The fast nodes voted to end each view before the slow one had voted, and rule TIME-2 needed many slow views to make up for it.
- **Fix.** The backoff follows the slowest member of the fastest quorum that answers polls.
- **Tests.** `a_disk_that_turns_slow_does_not_halt_a_chain_of_7_nodes`, `one_slow_peer_counts_only_while_the_quorum_needs_it`.
- **Cost.** With 3 nodes down, a fourth can raise everyone's timeouts.
- **Second case.** If the 3 answered polls but did not vote, the gap was still 20.6 s. A peer from which no vote has arrived for 3 epochs is now left out while 6 others vote. Tests: `a_disk_that_turns_slow_does_not_halt_a_chain_with_3_nodes_that_only_answer_polls`, `peers_that_do_not_vote_count_only_while_no_quorum_votes`. Three Byzantine nodes that only repeat an old vote still leave the chain to TIME-2, which `a_disk_that_turns_slow_does_not_halt_a_chain_with_3_nodes_that_repeat_an_old_vote` requires: its gap is 14.1 s. Counting only votes for blocks was rejected without a trial: the slow node may cast none until the timeouts have risen.
- **Third case.** Three nodes that repeated an old vote still caused gaps of 14 to 17 s. They counted as voters for rule TIME-1, and as active leaders, each of which cost a timeout of 4.8 s. Only votes for current views count now.
- **Wrong guess.** [Timeout notices](slow-voter.md) seemed to make the count of votes unnecessary. Without it the gap was 20.6 s again, because the three sent notices too.
- **Still possible.** Three Byzantine nodes that vote in every view, but too late to help, beside a fourth node with such a disk. That was not run; each of their views can cost a timeout.
