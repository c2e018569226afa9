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

The checker also reported about 130 payees that showed more than the ledger had settled. The storeless payee had added a record that came
both from a tail table and from a regular one. A production wallet counts it once, and the third run had no such report.

## Questions for the third run

Only many machines fill the window of recent blocks while thousands of wallets wait. This run has 64 shards, and ingest in partitions.

1. Do 5,000 member payments/s hold for 3 minutes, also while a site and its operator are cut off?
2. Do waits and syncs now survive the outages of the root and of a zone, rolling restarts and a power loss?
3. What stops a higher rate?

## The third run: 5,000/s, with failures

730 nodes ran on 90 hosts, beside 32 generators. Each operator had 8 serving and 4 sync machines, and 4 ingest partitions with 2 copies on 4 cores.
The builds had no LTO. The cluster had 1,436 cores for 30 minutes, and cost 723 core-hours. The median host lost 0.3 to 1.3 cores to steal, and the worst 4.3.
No load had a violation of supply, double spending, durability or a wallet's view.

| Load | Build | Result |
|---|---|---|
| 5,000/s for 180 s, a site cut off for 60 s | 9fff01d3 | [Old windows](bugs/old-windows-stop-all-syncs.md) stopped the syncs: 12,148 of 20,833 failed. Two generators collapsed |
| The same | b04aec7b | 795 of 20,839 syncs failed. One generator collapsed. [performance.md](../docs/performance.md) has the figures |
| 2,500/s, the root down for 45 s and a zone for 30 s | 9fff01d3 | No wait missed a payment because of the root. 1,644 did around the zone's outage, and 998 of 10,709 syncs failed after it |
| 2,500/s, three sites' nodes restarted in turn, then a power loss | b04aec7b | No wait missed a payment in the restarts. 22,705 did around the power loss, and 1,096 of 4,920 syncs failed |

The last load was a shortened schedule of 85 s. We did not try a rate above 5,000/s, because that one still failed.

1. **The fix of old windows has one pair of runs.** Queries fell to 1,000 in 10 s without it, and stayed above 22,000 with it. The second run also had
   3 instead of 5% production wallets, and the earlier build had a rate limit on syncs that was then removed.
2. **The root's outage no longer fails members.** Same-shard payments showed `paid` at a p99 of 2.4 s, with 168 to 275 KB against 238. In the 5 s after
   the root's return, that p99 was 11 s. Wallets refused cross-shard payments for 17 s after the restart, and 358 transfers were refused instead of about 62,000.
3. **The generator's ordinary transfers do not apply WALLET-3.** About 24,700 settled late outside the declared outages. The examples that we read were due 10 s after
   the root's restart, and took up to 7 s. Nodes [now accept](bugs/catch-up-refuses-same-shard-transfers.md) such transfers, which 0.4.0 refused.
4. **A generator that falls behind does not recover.** Its wallets time out, open further connections and reach the limit of 20,000 descriptors. Its host had
   0.5 idle cores at that time. The failures of the other 31 generators were 28 waits and 500 syncs.

The open faults have their own files: [a zone's return](bugs/zone-return-starts-a-sync-in-every-wait.md) and
[a power loss](bugs/waits-miss-payments-after-a-power-loss.md).

## Against 0.4.0 on one machine

`load --shards 2 --gateways 5 --serving-processes 1 --ingest-copies 1 --rate 600 --member-rate 60 --seconds 40 --epoch-ms 1000 --proving-delay-ms 300`
ran on 32 otherwise idle cores, with 14 for nodes, 8 for gateways and 10 for the generator. The builds alternated 3 times, and nothing failed.

| Range of 3 runs | 215f4da | 911faf98 |
|---|---|---|
| Pay to `paid`: p50; p99 | 441 to 447; 694 to 707 ms | 420 to 424; 663 to 673 ms |
| Bytes of a payment | 173 to 174 KB | **176 to 177 KB** |
| A sync: p50; the slowest of 55 | 628 to 748; 1,410 to 1,880 ms | 384 to 386; 733 to 765 ms |
| Core-ms of a payment: serving; sync | 15.5 to 16.6; 6.7 to 12.2 | 14.4 to 15.0; 6.6 to 6.8 |
| The same for the generator's production wallets | 59 to 64 | 50 to 51 |
| Cores of all ingest processes without wallets | 0.79 to 0.82 | **0.83 to 0.86** |

An earlier comparison at 1,500 transfers/s saturated the nodes, and showed no difference in `paid`. Tables are small in both, so neither shows the
gain of the passes. Each change's own gain is in [record-bands](record-bands.md), [syncs-at-the-peak](syncs-at-the-peak.md),
[tail-tables](tail-tables.md), [syncs-without-a-mint](syncs-without-a-mint.md), [gateway-costs](gateway-costs.md), [allocator](allocator.md),
[wallet-cpu](wallet-cpu.md) and [member-load](member-load.md). Most have fewer than 3 alternating runs, on cores that builds shared.

## Questions for the fourth run

Serving processes now [keep and rebuild record tables](record-backfill.md), and [a sync avoids a lost operator](bugs/lost-operator-fails-syncs.md). Both failures
were herds of thousands of wallets, which one machine cannot hold.

1. Does any wait still miss its payment around a zone's outage or a power loss, at 2,500 member payments/s?
2. Do syncs still fail while a site and its operator are cut off?
3. Are transfers late during rolling restarts that are 15 s apart, as in the run of 0.4.0?

Half the shards and half the operators' machines carry the same load for each machine as the third run at 5,000/s.

## The fourth run: only the power loss still fails

The build was a3f4cc4f. 370 nodes of 32 shards ran on 40 hosts of 6 cores, beside 16 generators. Each operator had 4 serving and 2 sync machines of 8 cores, and
4 ingest machines of 4. The cluster had 688 cores for 19 minutes, and cost 220 core-hours. **Its processors lacked AVX-512 and GFNI,** so we halved the load to 10,000
transfers/s, at which node hosts were 80% busy. The member rates are therefore lower than the questions ask, and no figure compares directly with the third run.

| Load | Result |
|---|---|
| 1,200/s, the root down for 45 s and a zone for 30 s | No sync of 5,556 failed. Same-shard payments showed `paid` at a p99 of at most 1.9 s in every 5 s. 451 waits ended while the stopped zone kept their shard from minting the payment |
| 1,200/s, 1% packet loss, then four sites' nodes restarted 15 s apart | Nothing failed or was refused, and the slowest transfer took 2.2 s |
| The same run, then a power loss of all nodes and operators for 16 s | **10,034 waits failed as `stale`, and 1,289 syncs failed.** The operators needed 50 s after their start, and the chains 14 s |
| 2,000/s, a site and its operator cut off for 60 s | No payment, wait or sync failed. A sync's p99 was 3.9 s in the outage. 5 of 1.8 million transfers took up to 3.2 s |

1. **No wait started a sync after the power loss, and none said `open`.** But every ingest process returned with chain states that were 150 s old, because only its
   blocks had been synced. The earlier runs had hidden that behind the herd of syncs.
2. **Wallets trusted the root for 5 s in the middle of its catch-up.** 1,086 cross-shard member payments of that window were refunded, and lost their fee.
3. **The late transfers of the third run's rolling restarts did not return.** That schedule had left about 10 s between two sites, and we did not repeat it.
4. In the last 30 s of the last load, the p99 of `paid` rose from 1.2 to 2.9 s. The disk of the one ingest machine that we checked was then 98% full. The cause is not established.

## Questions for the fifth run

Ingest now syncs its states every 2 epochs, and wallets wait for the root's backlog. The same cluster and loads answer these:

1. Are the operators back as soon as the chains after a power loss, and does any wait fail after that?
2. Is any payment refunded that a wallet sends after the root's restart?

## The fifth run: members return with the chains

The build was e4898914, on a cluster of the same shape, which cost 153 core-hours. These processors had AVX-512 and GFNI, so the member rate was 2,500/s, of
10,000 transfers/s. [performance.md](../docs/performance.md#outages) has the figures. The processors and the rate differ from the fourth run, so the pair does not isolate a fix.

1. **Operators were current within 12 s of their start,** instead of 50. No wait that began after the power loss missed a settled payment. 1,937 that began before it
   ended as `stale` or without a gateway, because their 30 s were over before or just after the operators' return.
2. **No payment that was sent after the root's restart was refunded,** instead of 1,086. Refusals lasted 13 s, against the target of 10.
3. For 40 s after that, the p99 of `paid` stayed between 1.5 and 5.3 s. We did not find out why.
4. Generators shed 99 payments in the outages and about 6,000 around the power loss as their own overload, and none collapsed.

Neither run had 64 shards, 20,000 transfers/s or 5,000 member payments/s, so the full-size figures are still those of the third.

## Questions for the sixth run

The fixes of the fourth and fifth run have never had 64 shards or 5,000 member payments/s, and every new sale now downloads the prefixes of recent spends.
A smaller cluster cannot answer for the size at which the third run failed, so this one has its shape, with the build of release 0.5.0.

1. Does any payment, wait or sync fail at the peak, healthy or with a site cut off, and what is the p99 from Pay to `paid`?
2. Does a wait miss a settled payment around an outage of the root or a zone, rolling restarts, or a power loss?

## The sixth run: nothing fails through a lost site

The build was c94bf405 without LTO, which differs from release 0.5.0 only in a [till's invoice](bugs/till-with-a-fast-clock-needs-its-gateways.md). The 222 machines
had 1,436 cores with AVX-512, and cost 485 core-hours. Three loads of 20,000 transfers/s with 5,000 member payments/s followed each other.
[performance.md](../docs/performance.md) has the figures. Ingest kept its data on a disk that the power loss does not roll back, because the other one was too small.

1. **With a site cut off, no payment, wait or sync failed,** where 795 syncs and one generator had in the third run. The hosts also lost less to steal: at most
   1.7 cores instead of 3.2. So the pair does not isolate the fixes. The cut lasted from second 66.5 to 126.5, so the report's split at 60 and 120 is not used.
2. **The root's and the zone's outage failed no sync,** and no wait missed a payment that its shard had minted. 37,152 transfers were refunded. Refusals ended 17 s
   after the root's start, against the target of 10.
3. **The first of four site restarts failed 5,190 transfers,** and made 814 late. It began 5 s after the packet loss had ended. We did not find the cause.
4. **The power loss** [failed syncs until the end](bugs/syncs-fail-after-a-power-loss-at-full-size.md).

The targets that remain missed are the 20,000 member payments/s, which no run has tried, a sync's p99 of 3 s, and 12 gateway core-ms for a payment.

| Healthy, seconds 10 to 60 | Stage: p50; p99 in ms | Processes' means: half; 90%; last |
|---|---|---|
| A table's last seal, until a serving process has it | 100; 175 | 94; 101; 107 |
| Until its table is built | 125; 175 | 109; 117; 134 |
| Until it is answered | 150; 250 | 139; 156; 186 |
| Until a peer's answer has arrived | 175; 300 | 176; 188; 201 |
| Until the wallet's update is sent | 200; 400 | 207; 220; 247 |

`paid` then took about 1.5 times [its limit](where-the-time-goes.md), at the median and at p99. A serving process computed for 1.7 s of each second, spent 0.5 in the kernel and
waited 1.4 for a core. The slowest one of every stage was on the host with the most steal.
