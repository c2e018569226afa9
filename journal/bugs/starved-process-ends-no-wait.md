# A starved serving process ended no wait, so all were late

A known issue. The limit on slots only refused new streams, and reacted after 4 s. When all operators lost half of their CPU time, every running wait fell behind until its wallet left.

**Fix.** A process whose tables have been 0.5 epochs late for an epoch measures how many seconds of seals it answers in a second. Below 1.05, it ends its newest streams until 85% of the slots that it has kept up
with remain. Streams start together at all operators, so all end the same wallets. For 4 epochs after it was late or full, it refuses streams that must catch up.

**Tests.** Those of `shedding.rs`, which model one process, and `shedding_ends_only_the_newest_streams_and_refuses_their_return`.

## Measurements

`measure_wait_cost` ran 110 waits/s of 4 slots without proofs, with one process for each operator. They need 1.6 cores, and their threads moved from 2 cores to 1 at second 21. That core has room for about
1,380 of the 2,200 waits of seconds 20 to 40 (derived). Each row is one run on reserved cores of a saturated machine, whose speed varied by a third, so only large differences mean anything.

| Version | Paid | Within 1 s |
|---|---|---|
| No shedding | 1,089 | 1 |
| Shedding alone; the wallets had too little CPU time | 917 | 269 |
| **Also no catch-up within 4 epochs of a shortage** | 870 | 628 |
| Also none above 60% of the limit | 873 | 428 |
| No catch-up during the whole overload | 1,145 | 1,086 |

The last version is the best here, but the refused wallets prolong the overload. After a failover they would never get a stream again. With the cores back at second 24, the chosen one
paid 77%, 87% and 96% of the waits in the next three periods of 5 s, and 70%, 63% and 64% within 1 s. The load filled both cores in that run.

**The aim of 80% of the capacity is not met.** The ended streams are those that still await their payment. Refused wallets make 5 requests for each wait, most with a new connection, and the
catch-up of those that return took as many passes as the live streams. Ending the oldest streams instead, which are mostly paid, needs a wallet that tells a first stream from a later one.
