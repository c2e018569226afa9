# The member path at the peak

Release 0.4.0 had carried 600 payments/s between light wallets, which is 3% of the peak. Its limits were unknown.

## Questions for the first run

One machine collapses at 100 member payments/s, and cannot hold the tables and connections of the peak. So:

1. At 20,000 transfers/s, what fails first when the member rate rises from 600 to 2,000/s on one serving and one sync machine for each operator?
2. Where does the time of a wait and of a sync go, by the profiles of those machines?

32 shards suffice. They need 32 generators, which is the most that a run can have with that many shards.

## The first run: one late peer makes all of them late

All runs had four sites 20 ms apart, an empty genesis and virtual machines of 8 cores, except node hosts of 6. Proofs were simulated and really
verified. Each figure is from one run. This cluster had 616 cores for 10 minutes, and cost 108 core-hours.

| 800 member payments/s for 50 s | 0.4.0, `dist` build | c4b2e562, `release` build |
|---|---|---|
| Pay to `paid`: p50; p99 | 758; 1,350 ms | 1,020; 16,000 ms |
| Bytes of a payment | 245 KB | 382 KB |
| Core-ms of a payment: serving; sync; ingest; generator | 13.6; 14.6; 2.9; 54 | 23.7; 22.2; 2.7; 75 |
| A sync: p50; p99 | 3.9; 6.1 s | 5.3; 14.5 s |
| Streams that named a peer as failed in seconds 30 to 50, without any fault | 8,257 of 20,524 | 64,600 of 80,927 |

We did not go on to 2,000/s, because the first rate already failed.

1. **A fix of a wrong answer had doubled a wait's cost.** It gave each new sale a second slot. At half of the machines' cores, a peer was then late for
   a moment. Wallets replaced it, and their catch-up passes made the next peer late: 14.6 million such queries in 20 s, beside 6.4 million regular ones.
2. **Syncs waited while their machines idled.** 9,186 queries took 7,293 passes, so almost no pass was shared.
3. **The root seals the backlog of 45 s in 5 s.** Nodes [refused 15,351 transfers](bugs/catch-up-refuses-same-shard-transfers.md) meanwhile, and ingest
   recovered all 1.9 million tags a second time.

## Questions for the second run

The first fixes have run only with synthetic seals, on a few busy cores.

1. What fails first on the way from 5,000 to 10,000 member payments/s, with 5 serving and 2 sync machines for each operator?
2. Do waits and syncs survive the root's outage and the loss of an operator at such a rate?

## The second run: a receiver that leaves its window never returns

The build was 9755518e with the first versions of the storeless generator and of the slot limit. Each operator had one ingest machine without a copy.
10% of the member payments were between production wallets. The cluster had 816 cores for 10 minutes, and cost 145 core-hours.

| Load | Result |
|---|---|
| 5,000/s, seconds 0 to 30 | `paid` had a p50 of 0.8 to 1.0 s, and a p99 of 1.4 to 2.8 s. Serving cost 13 core-ms for a payment |
| The same, seconds 30 to 50 | One operator's ingest fell behind. p99 rose to 13 s, 323 of 250,000 waits missed their payment, and 1,747 of 5,786 syncs timed out |
| 2,500/s, the first 15 s without the root | Same-shard payments showed `paid` at a p50 of 1.5 s, with fewer bytes than usual. No sync failed, and nodes refused nothing in the whole run |
| The same, from 17 s into the outage of 40 s | Everything on the member path failed, and had not recovered 35 s after the root's return. 75,868 of 225,000 waits missed a settled payment |

Serving and sync processes kept 256 MiB of recent blocks, which is 17 s at the peak, and queried ingest for older ones. Those queries delayed ingest's
feed, so more blocks left the window before they were used. No test on one machine had filled that window.

The checker also reported about 130 payees that showed more than the ledger had settled. The probable cause was the storeless payee, which added a
record that came both from a tail table and from a regular one.

## Questions for the third run

Only many machines fill the window of recent blocks while thousands of wallets wait. This run has 64 shards, and ingest in partitions.

1. Do 5,000 member payments/s hold for 3 minutes, also while a site and its operator are cut off?
2. Do waits and syncs now survive the outages of the root and of a zone, rolling restarts and a power loss?
3. What stops a higher rate?
