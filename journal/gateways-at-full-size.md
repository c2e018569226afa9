# The gateway tier at 64 shards

**Problem.** The first run with 64 shards and 20,000 transfers/s failed 14,995 of 14,997 waits and all 346 syncs. Each operator had 2 ingest
partitions without a copy, one serving and one sync machine, of 6 virtual cores that lost 0.4 to 4 cores to other guests. Proofs were simulated.

## Causes

| Evidence | Cause |
|---|---|
| Ingest used 3 to 3.6 cores, about half for tags | A machine that lost 2 cores fell behind |
| One ingest process recovered 3.5 million tags for 1.8 million outputs | Its feed overflowed at 1,024 updates. Each receiver queried the lost batches, and each query recovered their tags again |
| A sync process stayed behind at 0.25 cores | It queried the 64 shards of a seal one after another, which takes longer than the 0.1 s of a seal. Once outside its window, it could never return |
| Tables were 5 s behind on idle machines | A page of 110 MB was written and synced before any request could use it. Its payer tables took 4,096 queries, one at a time |
| `remotely-reset pending-accept streams reached limit (20)` | A slow serving process closed whole connections of other operators, with all their cohorts |
| `max_connections` at 9,504 | A server used only half of its 20,000 descriptors |

Two operators were starved at once, and a wait needs 4 of 5. That limit stays.

## Changes

| Change | Its own gain |
|---|---|
| Tags are recovered 8 at a time with AVX-512 IFMA | 14 instead of 47 µs for a tag. The special cases of the formulas leave a zero, and go to libsecp256k1 |
| A cache of lookup keys by the digest of a batch's tags | A batch is recovered once, whoever asks first. The key is no height, so a recovery of the chain cannot make it stale |
| A feed of 8,192 updates, and 16 concurrent queries | Not measured apart |
| Pages are written behind, and payer tables take one query for each shard | Not measured apart |
| A cohort reopens its streams once half of it has left | Derived: after one of 5 operators fails, 80% of the waits move, and the passes grew 1.8 times for up to 32 s |
| 16 instead of 6 s of record tables | Not measured. A wallet that tried 3 operators had needed a complete sync |

`measure_member_tier` reproduces the failure with mock nodes and 4 operators on 16 cores. One run each, without proofs:

| | Before | After |
|---|---|---|
| Paid waits of 3,000 | 1,673 | 3,000 |
| Seal to record, median and p99 | 5.5 and 9.5 s | 278 and 487 ms |
| Cores of one ingest process for 64 shards | 2.2, and falling behind | 1.5 |
| Lag of the tables 2 s and 12 s after a pause of 12 s | 19.6 and 23.2 s | 0 and 0 s |

The old build already had the new kernel and queries. Four earlier runs of the new build failed every wait: in one the mock nodes published from
a single thread, and in three some or all processes shared their cores with compilers. A starved ingest process without a copy still stops its operator.

With `measure_wait_cost` and 8,000 waits, the [kernel](table-kernel.md#the-second-round) cut a wait's passes from 5.5 and 5.7 core-ms to 4.3, 4.5 and 4.6. Its messages
cost 5.2 before and 5.4 to 5.8 after. A whole payment at the peak is about 15 core-ms (derived), which misses the target of 12: 10 for the wait, 2.5 for
the payer, and 0.8 to 0.9 each for ingest, record tables and sync.

## Not done

- The endomorphism of secp256k1 would halve the doublings, and one inversion for a batch would save 7%. Together they would give about 9 µs.
- The messages of a wait have a flat profile: 42% in the operating system, and no function of ours above 1.5%. Halving them needs a stream without HTTP/2.
- Read fences were to be batched in serving processes. The wallet stopped fetching them during an invoice's wait, which removed 200,000 a second.
- The roles still run only on Tokio, outside the simulation, and [four ways to fetch blocks](block-fetcher.md) remain.
