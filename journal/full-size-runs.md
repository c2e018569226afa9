# Full-size runs of release 0.4.0

## Questions for the first run

One machine of 32 cores runs about 4 shards at their peak, and 20 member payments/s. It passed the slow seat's reproduction for one committee at a
time. It cannot answer these questions, and 8c402dd passed the first at 16 shards and failed it at 64:

1. With 64 shards, 2 billion nullifiers and 20,000/s, is anything refused or late while a site is cut off or loses power, beside a slow host in every zone?
2. What do ingest and serving cost at 20,000/s, and do waits and payers work across hosts and through an operator's outage?
3. Which limit ends the way to 100,000/s?

The cluster is the smallest that we expect to answer them. It has 130 node hosts of 4 cores, so that a host's 5 stores fit its disk, 32 generators of
6 cores, and 4 machines of 6 cores for each of 5 operators. The generator's cost limits the member path to a few hundred payments/s, which answers
question 2 without more machines.

The trial of all steps on one machine, at 5280573, already failed: a wallet that chose the paused operator waited 3 s for it, so 11 of 200 member payments
were late. The first run therefore measures settlement through the outage without member payments, and the member path without the outage.
