# The collapse of record streams

## Problem

In the [second full-size run](full-size-runs.md), 404,000 of 548,000 streams ended because of a peer, and 35% of the syncs failed, while the
serving processes had idle cores. The run's 78 million queries were 2.6 times what its waits needed, and cost 28 µs each.

## Causes

`measure_wait_cost` reproduces the collapse of the waits with 5 operators of 2 processes. Operator 0 is paused from second 15 to 35, operator 1 is
2 s late from 20 to 28, and one process of operator 2 is paused from 31 to 34. The old build did not recover when the faults ended.

| Evidence | Cause |
|---|---|
| Over 6,000 streams of 2,800 waits named a peer | A peer that was 1.5 s late counted as failed. During an outage its only replacement was the dead operator, which took 1.25 s to find out, for each wallet and each time |
| 60,000 passes, where 1,400 suffice | Each new stream replayed the old tables in passes of its own, at 3 operators, before the fourth was found dead. Reading a table costs as much as 200 queries |
| Delays of 5.2 s at the start of the outage | A wallet tried the second gateway of the dead operator next, for 3 s. Payers and invoices did the same |
| By reading the code | Cohorts used a peer's gateways in turn, and a failure of one sent the wallets to another operator. One restarted gateway could send its wallets into complete syncs |

No process was limited by one thread. Without faults, a table is built 81 ms after its seal, answered after 135 ms, at the entry gateway after 149 ms
and in an update after 171 ms. A payment waits 150 ms more, on average, for the end of its tick.

## Options

| Option | Verdict |
|---|---|
| Longer timeouts | They would delay every failover that has a healthy spare |
| One sharing for each choice of peers, so that the entry gateway fails over alone | It needs independent sharings, because the entry gateway and one peer could solve related ones. That adds 11.5 KB to each wait, to save one round trip |
| One stream for each pair of processes, with calls that add queries | A load balancer could separate the calls from their stream |
| Gateways report their progress, and the entry gateway names a peer only if another is better | **Chosen.** The wallet's protocol stays |
| Catch-up in one sweep, oldest table first | New waits stood behind old streams, timed out and returned as old streams. They now have a sweep of their own |

## Result

80 waits/s of 20 s, on 6 cores that compilers shared, without proofs. Old and new ran alternately. The changes were not measured apart, and the
harness's wallet is a model of the real one.

| Of 2,800 waits | Old | New |
|---|---|---|
| Never paid | 117, 346, 591 | 0, 0, 0 |
| Streams that ended because of a peer | 6,577, 6,466, 6,101 | 809, 704, 848 |
| Passes | 60,221, 66,542, 59,282 | 8,491, 8,413, 8,564 |
| Core-ms of passes for a wait | 47, 50, 53 | 11, 12, 10 |
| Seal to record after the faults, median | 2.5 s, never, never | 354, 398, 346 ms |
| The same during the outage alone, p99 | 5.2, 5.2, 5.3 s | 3.4, 2.4, 3.6 s |

New waits also got 1,500 immediate refusals that named the dead peer. These cost a round trip and no pass.

On real processes with separate roles, 2 shards and 5 member payments/s with simulated proofs, a serving, an ingest, a sync and another serving
process were killed in turn for 6 s each. All 200 payments showed `paid`, after 506 ms at the median and 828 ms at p99. That is one run.

## Wrong guesses

- We took 28 µs for a query as proof of small passes. On an Intel Xeon whose cores were all busy, the kernel alone took 22 µs in passes of 500
  queries. The 7 µs of [table-kernel.md](table-kernel.md) are those of an AMD EPYC. The kernel is unchanged.
- The first runs of the new build, at 200 waits/s, collapsed too. The harness's wallets were starved on the shared cores, and timed out.

## Overload is not solved

With 250 waits/s and all 10 processes on 2 cores, about twice their capacity, the new build paid only about 5% of the waits once it was saturated. Only
the passes could make a process full, while its connections starved, and refused wallets tried all gateways at once. Now a lagging runtime also
counts, and a refusal is held for 1.25 epochs while the peers are full too. That run has not been repeated.

## Syncs

`measure_syncs_at_the_peak` times one sync process at 40,000 outputs/s. In one run on 6 shared cores, each second's window took 0.5 to 0.9 s to
build, and appending took 0.2 s, or 0.6 with a page. So builds that run one at a time fall behind for good on a host that loses 40% of its time.
The other causes come from reading the code. No change was measured by itself.

| Cause | Change |
|---|---|
| Each second has a new window, whose tables every sync needs. The requests that waited for the build held all permits, so builds ran one at a time and passes got one thread | One request builds, and the others wait without a thread |
| A peer had 2 epochs, also for a build that the entry gateway had cached. A retry repeats the work of all 4 | A peer that responds to probes has 4 epochs for a manifest and 12 for a query |
| Each sync lost 2 epochs on a dead peer | Probes remember it, and it costs a quarter of an epoch |
| Tables that were 1.5 epochs behind gave each request a window of its own, which all 4 operators built | The request waits twice as long while the tables grow |

## The third run: ingest collapsed

With these changes and ingest machines of 4 cores, the next full-size run failed 95% of its waits before any fault. The feed of one operator after
another fell from 61 to 3 MB/s, and stayed there. While an operator's feed ran, its tables were built 150 ms after their seals, and answered 15 ms later.

| Evidence | Reading |
|---|---|
| A stalled ingest process still recovered 30,000 tags/s, and its memory grew by 50 MB/s | It received more than it could use, and could not send |
| Its host's system time outside the process doubled to 0.9 cores, and the nodes sent 440 MB/s more | The host's network tunnel was full of duplicate blocks |
| The two ingest processes of the site that was cut off sent 50 MB/s again | Without most of their inbound traffic, they recovered |

Once a block was 0.5 s old, its [fetcher](block-fetcher.md) raced another node twice in an epoch, and spread every stream over 4 new TLS connections,
which never ended on a busy chain. That suits one slow source. When the gateway itself was slow, all 73 fetchers did it at once. Now a gateway
with most of its chains late opens no stripes, waits an epoch for a silent stream, and races every 16 epochs. In a model of one late chain, 20 s
take 2 connections instead of over 300. The cause is inferred from these metrics and the code: the collapse was not reproduced on one machine.

The run also showed that new waits started at peers that were stuck, and made the 3 others replay 11 million queries. A stuck peer now counts as down.
