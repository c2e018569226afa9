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

## The slow node ended its own wait

The test with errors of 400 ms failed after a change that only altered the schedule. With other seeds of the scheduler, the code before
that change took up to 4.9 s too, in 1 of 4 seeds, and the code after it up to 3.7 s, in 2 of 6.

**Cause.** The node whose clock is behind waited 300 ms for a timestamp, and its own view timeout ended first. A node that has voted to
nullify no longer notarizes, so the view failed, and gave no node a sample from which to lengthen its timeout.

**Fix.** Its timeout starts after the wait, but only while three members other than the leader are unreachable. Without that condition
a Byzantine leader could lengthen each of its views by 400 ms. With 8 seeds, the longest of 40 settlements is now 2.0 s. Errors of 490 ms
still take 5.3 s, because the slow node refuses those timestamps.

## The voter follows four clocks

Waiting cannot cover errors of 490 ms: each of a transfer's four blocks would wait 480 ms, and so would the block before it. Both waits
above are gone. Status polls carry the time, and a voter allows for the fourth highest lead of its peers, up to an epoch (rule TIME-8). One
of four is correct, so the voter accepts nothing that a correct node would not accept at once. With at most 3 ahead, only their own views fail.

| Rejected without a trial | Reason |
|---|---|
| Take the lead from the peers' proposals, without a new field | A leader inherits a future timestamp from its parent, so one Byzantine leader would raise every sample |
| Date blocks by the slowest clock | Heartbeats and seals would be due up to an epoch early on the other nodes |

`settles_in_time_with_opposite_clock_errors_at_the_limit` is an ordinary test now. A node that is 1,000 ms behind all others cannot be told
from that case, so it votes, and the health test uses 1,020 ms for a wrong clock.
