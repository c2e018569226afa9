# Tolerated clock errors made settlement late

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
