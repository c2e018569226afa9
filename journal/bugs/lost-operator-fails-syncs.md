# Syncs failed while one of 5 operators was lost

At full size and 116 syncs/s, syncs took 9 s at the median while an operator was cut off, and 7.5% timed out. That run's counters are gone, so a model found the causes by
reading, and reproduced each apart. They need several gateways and sync processes for each operator, which no test had.

| Cause | Fix |
|---|---|
| Without a spare, no late operator is replaced. A sync's 20 to 60 calls to peers went to random sync processes, so every round waited for the slowest of all. They also all passed through each peer's first gateway | Calls go to the gateway and the sync process with the lowest product of latency and pending calls |
| A silent entry gateway regained its rank after 10 epochs, in the middle of the sync that it had delayed. The next call lost 5 or 6 epochs | Its operator is the last choice for 32 epochs. The wallet remembers every suspect instead of the last |
| After 8 s a window is old. All its reads shared one permit with the rebuilds, and failed behind one | Only a window that has left the cache needs the permit |
| The entry gateway repeated a refused call at all 8 gateways of the peer, each of which asked its 4 sync processes. That also turned a refusal probability p into p^32 | A call ends after 2 refusals |
| The wallet repeated the query on the same window with 4 groups at each of 40 gateways, 8 of them silent, before it started again | It starts again at the first refusal. A peer's refusal reaches it if no spare exists. A table call tries 2 gateways of each operator |
| A group with the lost operator cost 0.25 epochs, and complete passes at the other 3 | A silent peer is named before any work, and the first failure cancels the rest |

No call depends on anything new but failures and latencies, and a wallet connects to no operator that it did not connect to before.

**Tests.** `long_sync_sends_no_table_call_to_the_operator_that_it_found_silent`, `sync_starts_again_at_the_first_refusal_of_its_window` (120 refused queries before),
`sync_without_4_operators_tries_only_2_gateways_of_each`, `builds_of_old_windows_delay_neither_a_new_window_nor_a_cached_one`, and the unit tests of `peers.rs` and `pending_calls.rs`.

**Cost.** An operator that has returned is used as a peer only after its next probe. A wallet's calls can reach several sync processes of its entry operator.
