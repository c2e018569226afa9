# One slow disk halted a chain of 7 nodes

- **Found by** a model that tested the timeouts.
- **Symptom.** With 3 nodes down and syncs of 1.2 s on a fourth, a shard made no block for 23 s of simulated time.
- **Cause.** Rule TIME-1 ignored the three slowest peers that answered, although the quorum needed all six. The fast nodes voted to end each view before the slow one had voted, and rule TIME-2 needed many slow views to make up for it.
- **Fix.** The backoff follows the slowest member of the fastest quorum that answers polls.
- **Tests.** `a_disk_that_turns_slow_does_not_halt_a_chain_of_7_nodes`, `one_slow_peer_counts_only_while_the_quorum_needs_it`.
- **Cost.** With 3 nodes down, a fourth can raise everyone's timeouts. If the 3 answer polls but do not vote, the chain still relies on TIME-2.
