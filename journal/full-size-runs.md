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

## The first run: all three answers are bad

The build was 5280573 with the `dist` profile. The hosts had IFMA, were in four sites 20 ms apart, and lost no packets. Each node had one worker thread.
Proofs were simulated and really verified. Each table is one run. The median host lost 0.3 to 0.4 cores to steal, and the worst 2.5 of 4 or 4 of 6.
The cluster ran for 16 minutes and cost 219 core-hours.

### Settlement with a lost site

20,000/s for 165 s. One host of every zone was paused for 100 of every 200 ms from second 20. The first site was cut off from second 40 to 100, lost
power at 125, and restarted at 137.

| Seconds | Condition | p99 of the 5 s windows (ms) | Refused, unsent or refunded |
|---|---|---|---|
| 0 to 20 | Healthy | 1,670; 900; 910; 790 | 0 |
| 20 to 40 | Slow hosts | 750 to 780 | 0 |
| 40 to 50 | Also cut off | 1,380; 1,240 | 0 |
| 50 to 105 | The same, and the return | 2,410 to infinite | 31,718 |
| 105 to 120 | Slow hosts | 850 to 1,000 | 0 |
| 120 to 145 | Also without power | 910 to infinite | 5,627 |
| 145 to 165 | Slow hosts | 690 to 730 | 0 |

Of 3.3 million transfers, 12,611 were refused, 22,824 were refunded and 1,910 were never sent. The slowest settled one took 11.9 s. The checker found
nothing but late transfers. 32 of 1,314 seals with transfers mixed fewer than 2,000; in the healthy run below, none of 391 did.

**Cause.** Nearly all refusals named the backlog of zone 1 or zone 5, at the times when the paused host of that zone also lost 1 to 2 of its 4 cores.
One thread then gets about 0.25 cores, and a zone node needs 0.28 at only 2,500 transfers/s. That seat fell 38 blocks behind while the other nine voted
without it. Once it was needed, it verified proposals 4 s late, and its zone made 2 blocks in 20 s. The shard nodes of the same hosts mostly kept up,
because their cost for each block falls with the block rate. A zone node's cost for each report does not.

**Wrong guess.** The reproduction on one machine has 2 shards, so its zone gets a quarter of the reports. We had taken the transfer rate for the load
that matters, and had read the failure at 15,300/s in [zone-outputs.md](zone-outputs.md) as a limit far above the peak.

### The member path

20,000/s for 50 s without a fault, of which 300/s were member payments. Each operator had two ingest partitions, one serving and one sync machine.

| | Result |
|---|---|
| Waits that showed `paid` | 2 of 14,997. The others did not end within 60 s |
| Daily syncs that completed | 0 of 346. The tables were tens of thousands of leaves behind |
| Payer, p50 and p99 | 1,160 and 9,160 ms; 2 failed |
| Settlement of all transfers, p50 and p99 | 261 and 1,030 ms; across shards 543 and 1,192 ms |
| Cores of an ingest partition; of serving; of sync | 2.5 to 3.5; 1.5 to 3.1; 0.3 to 2.4 |
| Cores of a shard node; of a zone node; of a root node | 0.29; 0.28; 0.27 |

The mean cross-shard transfer waited 80 ms for its shard's block. A zone cited that block at an age of 105 ms, the root cited the zone's at 143 ms, a
shard minted the seal at 93 ms, and stored the mint after 75 ms. That is no faster than 9e9d0dd was on other hosts, so rounds gained nothing visible.

### 100,000 transfers/s

For 30 s on an empty genesis, 95% settled, with a p50 of 852 ms. 119,105 were refused, and one generator fell 17 s behind and did not send 30,500. The
limit was the hosts' CPU: five shard nodes of 0.50 cores, a parent and the tunnel left the busiest hosts 0.1 idle cores. 4% of the refusals with a cause
named a zone, and none the root. The run says nothing about larger hosts.

## Questions for the second run

1. Does the site loss pass with a task for each shard's reports, and with zone signatures? On one machine the old
   build kept up with a seat of 0.10 cores, so only hosts that lose time to steal can show whether the cause is gone.
2. Do real wallets see `paid` at 64 shards, also while an operator is cut off? The gateway fixes have run only against mock shards.

It has the same node hosts and generators. Each operator gets one ingest partition with two copies, and two serving machines.

## The second run: the zones hold, and the root is now the limit

The build was 65c336b at optimization level 2 without LTO, on other hosts of the same kind. It is therefore no fair comparison with the first run. One run of
165 s offered 20,000/s, of which 600/s were member payments, beside 32 pairs of wallet processes with real proofs. The slow hosts began at second 30. The
first site was cut off from 44 to 104, lost power at 129, and restarted at 141. The cluster ran for 10 minutes and cost 138 core-hours.

| | Result |
|---|---|
| Of 3.3 million transfers | 16,502 refused, 54,074 never sent, 53 expired or pending, none refunded |
| Cross-shard p50 | 950 ms; 648 ms in the first run |
| Refusals that named a zone; the root | 3,721; 42,888, of which some came before any fault |
| Cores of a shard node; of a zone node; of a root node, before any fault | 0.26; 0.39; 0.64 |
| Mean age of a seal when a root node has stored it | 192 ms; 79 ms in the first run |
| Member payments that failed; waits without `paid` | 142 and 6,499 of 98,995 |
| Pay to `paid` | p50 4,330 ms. The first three windows had a p99 of 4,220, 2,220 and 7,320 ms |
| Gateway core-ms and bytes of a payment | 51 and 317 KB; the payer's median was 23.6 KB |
| Daily syncs that failed | 792 of 2,291 |
| Wrong views or balances | None of 92,496 payee views and 64 balances |

1. **No zone collapsed.** Nothing was refunded, although slow hosts again lost time to steal. That supports the task for each shard, in one run.
2. **Zone signatures made the root the limit.** Its one worker thread verifies every vote as it arrives, and needed 0.6 to 0.8 cores with ten seats, and 0.4
   to 0.5 with seven. So shards that had no other trouble were fastest during the outage, at a p99 of 0.9 to 1.6 s. As built, the statements are a
   regression at 64 shards. Untried remedies: one signature for all statements of a message, no verification of votes after the seventh, verification on
   other threads, or no statements at all. The next run must compare them with zone blocks alone, on the same hosts.
3. **Three generators collapsed,** on hosts that lost 1 to 2.5 of 6 cores. Submissions to their local gateways timed out 980,000 times, they resubmitted 1.3 million
   times, and their shards never recovered. Those gateways used under 0.7 cores. The cause is unknown; if it is in the gateway's forwarder, it is a product fault.
   The first run had 860 such timeouts. Most unsent transfers and the slowest ones, up to 151 s, are probably theirs.
4. **The member path works at 64 shards, and is far too slow.** 404,000 of 548,000 record streams ended because a peer operator failed, and a peer's answer
   came at a mean seal age of 4.0 s, although the table was built at 0.7 s. No serving process used more than 2.4 of 6 cores in the first 30 s. A wait needs
   4 of 5 operators, so during the outage every slow serving machine delays every wait. Record passes took 2,180 of the serving tier's 3,686 core-seconds,
   at 28 µs for a query.

Two commits are kept without their changes: 1f7d326 measures waits beside a saturated sync process, and 67c4352 pays an added shard from the web wallet. Neither has run.

## The collapse of the generators was their own

A gateway that was paused for 3 s and then ran for 80 of every 200 ms, beside 3 paused seats, recovered within one window. So the forwarder was a wrong guess.
The generator's light wallets computed inline on the runtime that also submits and observes. With 2 shards, 625/s, 45 member payments/s and 2 busy cores for the
generator, the same signature appeared on one machine. Each column is one run with simulated proofs, on a saturated machine.

| | One runtime | A runtime for the wallets |
|---|---|---|
| Submissions that timed out | 52,958 | 0 |
| Resubmissions | 75,232 | 0 |
| Transfers never sent, of 15,400 | 7,440 | 20 |

In both runs the starved wallets also made the gateways replay old tables, so part of the second run's `paid` latency may have been the generators' too.

## Questions for the third run

One machine with mock shards has shown the root's cost without statements, and has reproduced the stall of a zone whose slow seat catches up. It has no
real shards, no steal and no delay between sites, and its generator starves at 45 member payments/s. So these remain:

1. Does the site loss with slow hosts now refuse nothing? This run has no member payments, so that one fault cannot hide another.
2. Where does a transfer's time go, on which machines, and why are the last ones last?
3. Is `paid` still slow at 600 member payments/s once the generators have spare cores, and does it survive the loss of an operator?

The hosts are those of the second run, except that generators get 8 cores. Fewer node hosts cannot hold the stores of 2 billion nullifiers.

## The third run: fast while healthy, and limited by the hosts that lose the most time

The build was ecafd955 at optimization level 2 without LTO. Proofs were simulated, except those of 32 pairs of wallet processes. Each result is one run. The
cluster ran for 19 minutes and cost 318 core-hours.

| Run at 20,000/s | Result |
|---|---|
| Settlement, healthy for 20 s | p99 of the windows 580 to 620 ms; it was 790 to 910 in the first run. Shard 0.23, zone 0.24 and root 0.19 cores |
| The same with slow hosts | 640 to 710 ms |
| Also with a site cut off for 60 s, and later without power | Of 3.2 million, 8,379 refused, 550 never sent and none refunded. Windows from 1.5 s to infinite; the slowest settled took 5.5 s |
| 600 member payments/s, ingest on 4 cores | 95% of the waits and 99% of the syncs failed, before any fault |
| The same with ingest on 8 cores and an empty genesis, healthy for 40 s | Pay to `paid`: p99 of the windows 1.00 to 1.14 s. 238 KB for a payment. No sync failed |
| The same with a site and its operator cut off for 23 s | p99 2.4 s for 10 s, and then infinite. Of 48,000 payments 292 were refused as late, and 485 waits failed. All 47,515 views and 64 balances were right |

1. **Every refusal followed a starved host.** With 7 seats left, each host is needed. Zone 5's slow host also lost 1.7 cores to steal, of the 2 that its pauses
   left. In the member run no host was paused, but one lost 2.4 to 3.0 of its 4 cores, and its zone and 5 shards became late. Six nodes and the tunnel need about
   2 cores. Transfers were already near 3 s when admission refused, so we did not loosen it.
2. **Shrinking ingest to 4 cores was our mistake, and found a fault.** A saturated ingest process did not lag in proportion. Its feed nearly stopped while it
   stayed busy. [gateways-at-full-size.md](gateways-at-full-size.md) has the gateway tier's history.
3. **jemalloc gains no CPU.** `_int_malloc` took up to 13% of the saturated ingest's profile, so every second host preloaded jemalloc in the last run. Cores with
   glibc and with jemalloc were 0.207 and 0.209 for 320 shard nodes each, 0.225 and 0.228 for zone nodes, and 2.3 and 2.5 for 5 ingest processes each. Serving
   processes had 2.6 and 1.7 GB. It is not kept.

## Questions for the fourth run

1. Do the promises hold through a lost site when a needed host has the cores that the test means it to have? Three runs on hosts of 4 cores could not answer
   that, because steal left some of them 1 core. The hosts of the three remaining sites therefore get 8 cores. The lost site's keep 4.
2. Does the member path survive that outage with the last fixes?
3. How does the final build compare with 9e9d0dd on the same hosts, and which limit ends the way to 100,000/s?

## The fourth run: nothing refused, and 100,000 transfers/s

The build was 8f9ceb6e with thin LTO. [docs/performance.md](../docs/performance.md) has the figures, and [where-the-time-goes.md](where-the-time-goes.md) the stages. The
cluster ran for 23 minutes and cost 467 core-hours. It stood idle for 2 of them before the last load.

1. **The site loss refused nothing,** and no window's p99 exceeded 980 ms. Both the hosts and the build differ from the third run, and the nodes' code hardly does,
   so the gain is mostly the hosts'. Steal still reached 3.7 of 8 cores. 13 transfers were late, up to 4.8 s. The starved generator that sent them also had every
   slow payment after the power loss: its timers were up to 6 s late, and the others' at most 51 ms.
2. **0.23% of the waits missed their payment, also while healthy.** We first suspected peeling, and tables that are split after their subtrees were sent. The cause
   was `compress_selection`, which never wrote the bits that crossed its last 64-bit boundary. All four operators skipped the same last rows, so the answer passed
   its MAC and looked like an absent key. A model gave 0.23 to 0.28% for tables of the peak, and under 0.01% for those of one machine. Only a unit test covers the fix.
3. **Against 0.3.0, the p99 is 0.91 and the nodes' CPU 0.79.** The targets were 0.6 and 0.5. The median is 21% worse. The old nodes' cores are those of 672 of 730,
   because the sampler saw two processes of each name.
4. **100,000/s settled completely,** with a p99 of 790 ms and one window of 1,010 ms. The busiest node hosts and generators had 0.15 and 0.5 idle cores. We did not
   raise the load further, so the limit is not measured.
5. **The nodes of a benchmark network with TLS cannot reach its gateways.** They logged an unknown certificate authority throughout. We did not look for what that costs.
