# The member path at the peak

Release 0.4.0 had carried 600 payments/s between light wallets, which is 3% of the peak. Its limits were unknown.

## Questions for the first run

One machine collapses at 100 member payments/s, and cannot hold the tables and connections of the peak. So:

1. At 20,000 transfers/s, what fails first when the member rate rises from 600 to 2,000/s on one serving and one sync machine for each operator?
2. Where does the time of a wait and of a sync go, by the profiles of those machines?

32 shards suffice. They need 32 generators, which is the most that a run can have with that many shards.

## Questions for the second run

The first fixes have run only with synthetic seals, on a few busy cores.

1. What fails first on the way from 5,000 to 10,000 member payments/s, with 5 serving and 2 sync machines for each operator?
2. Do waits and syncs survive the root's outage and the loss of an operator at such a rate?
