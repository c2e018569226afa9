# Record tables in bands, and the limit on slots

## Problem

A wait of 30 s cost the serving processes 14 core-ms, against a target of 5 for a whole payment. A table was answered 150 ms after its seal. An overload
[was not solved](record-overload.md#overload-is-not-solved), and neither was a [root's backlog](bugs/backlog-expires-record-streams.md).

All local figures are from `measure_wait_cost` with one process for each of 5 operators, waits of 20 s and no proofs, on an Intel Xeon with GFNI. The cores
were reserved unless noted, and shared their caches and siblings with other jobs.

## Roofline

One wait of 30 s with one slot reads 75 tables of 16,000 outputs at 4 operators.

| Resource | Whole rows | Bands |
|---|---|---|
| Bytes times selections | 5.2 GB | 1.7 GB |
| Cycles, at one `gf2p8affineqb` of 512 bytes in each | 10.2 million, or 3.4 ms | 3.3 million, or 1.1 ms |
| Memory: 3,840 bytes of selection for each pass, and a table for each 1,024 or 512 selections | 6.3 MB | 4.5 MB |
| Network: 187 KB to the wallet, and 237 KB from the peers | 8.5 GB/s at 20,000 waits/s | The same |
| Messages: 75 writes of 8 µs, a handshake, 3 HPKE keys, and the peers' bytes | 1.2 ms | The same |

## Bands

The kernel was near its roofline, so only fewer bytes could help. Three quarters of a record are siblings, which its neighbors share, but solving the
rows mixed them with those of random other records. The solution is linear, so a pass can apply its transpose to the selection instead: that gives one bit for
each *record*. A run of records with equal bytes then needs one multiplication, by the XOR of its bits. In bit-sliced form, one XOR does this for 512 selections.

| Layout | Lines of 64 bytes for each output | Verdict |
|---|---|---|
| Solved rows | 17 | Before |
| Bands, with the old order of fields and indexes | 7.25, derived | It would have kept the wire format, which [tail tables](../docs/records.md#stalled-shards) changed anyway |
| The commitment inside its group, and indexes in the order of the outputs | 5.5 | **Chosen** |

| Core-ms for a wait, before and after 0cc99aeb | Passes | Messages | Seal to table; answer; update, mean ms | Seal to record, p99 of the worst 5 s |
|---|---|---|---|---|
| 400 waits/s on 8 cores | 4.35, 2.42 | 3.88, 3.75 | 29, 16; 100, 53; 144, 110 | 559, 491 ms |
| 250 waits/s on 4 cores | 4.77, 2.93 | 4.49, 4.67 | 40, 25; 142, 82; 195, 140 | 642, 571 ms |
| The same, while builds and tests shared the cores | 6.65, 3.84 | 5.47, 5.15 | 137, 90; 305, 187; 1,179, 717 | Both left waits unpaid |
| The same again | 4.56, 3.54 | 3.82, 3.97 | 154, 121; 316, 271; 2,012, 1,563 | Both collapsed, so their work differs |

No update can leave before the mint, 100 ms after the seal. A table takes 5.7 instead of 17.4 MB. `measure_record_pass` gives 6.1 to 10.4 µs for a selection in
a pass of 512, and 39 to 73 µs in one of 16. The passes are now 45% kernel, 24% slicing and 9% HPKE.

| No measurable gain | Result |
|---|---|
| Prefetching the slices' targets. It stays | 6.2, 8.7 and 9.1 µs against 6.4, 7.7 and 10.4 |
| Prefetching selections in runs of 8 lines, in 9fe86ec6 | 6.7, 8.3 and 8.4 µs |
| Transparent huge pages for the whole heap | Messages 3.98 against 3.76 core-ms, in one disturbed run |
| jemalloc, frames of 128 KiB and a read buffer between gateways, together with the tail tables' wrapper | Messages 4.61 against 4.67. A peer's message had only 10 KB here |

## The limit on slots

The old process was full once its passes or timers were late. By then it had admitted more than its capacity, for 30 s, and whenever the signal cleared,
all refused wallets returned at once. Now it extrapolates its capacity from its utilization.

| Version | What it showed |
|---|---|
| A sixteenth of the free slots in each 0.1 s | A model overshot to 168% of the capacity, because a start reaches the peers 0.4 s later, 4 times. Recent starts now count in advance |
| The limit always applies, at 85% | Good at twice the capacity, below. On 25 virtual machines at 5,000 waits/s, it refused 59,000 streams of one failover in 20 s, while 1.3 to 3 of 8 cores were idle |
| It applies only after an epoch above 96% | **Chosen.** A refused wallet returns further behind, so a needless refusal is dearer than a late update |

These runs pin all gateways to 2 cores, and use several slots so that passes dominate. Each is one run.

| Run | Before | With the limit always applied |
|---|---|---|
| About twice the build's own capacity: waits paid; within 1 s | 1,436 of 3,780; 1,044 | 3,135 of 6,650; 1,824 |
| The same: streams that ended because of a peer; share of queries that caught up | 4,390; 64% | 13; 27% |
| One operator paused for 20 s, at about 85% of the cores | Not run | All paid; p99 2.6 s in the worst 5 s |
| Twice the capacity until second 20, and then twice the cores, which are 90% used | Not run | 94% paid in seconds 35 to 40, and half within 1 s |
| The cores are halved under running waits | Not run | 13% paid from 5 s later on |

The capacity of the first row is about 3,300 waits, derived from the cost of one.

**The chosen version was never run on reserved cores.** Its runs shared them with a test suite, so the gateways used only 0.8 to 1.25 of their 2 cores, and all
were worse. The first row paid 798 and 1,762 of 6,650 waits, and the outage left 1,029 and 1,174 of 3,500 unpaid. A backlog at 70 waits/s of 4 slots left 673
and 16 of 2,450 unpaid. Part of that is the design: it reacts up to 4 s later, in which the first row's load grows by 40% of the capacity or more. In the model of
`double_load_fills_most_of_the_capacity_and_refusals_end_after_it`, with waits of 30 s, the slots stay within 120% of the capacity and average at least 80%.

A backlog of 4.5 times the outputs for 10 s, at 200 waits/s on 4 cores, ended 800 streams before, and left 1,898 of 7,000 waits unpaid. Afterwards no stream
failed, and the 37 unpaid waits showed [another bug](bugs/subtree-spans-two-record-tables.md). At 300 waits/s, which use over 80% of those cores without a backlog, a third
of the waits stayed unpaid. A pause of 0.8 s at one operator restarted 1,310 instead of 2,210 streams with the [gradual move](bugs/record-failover-storm.md), at an equal p99.

## Wrong guesses

- We expected the encoding of each wallet's update to be a large cost. All code of the records takes 8% of the messages, so nothing is cached for a shard.
- The first profiles had the wallets' threads mixed in: `perf report --comm` needs `comm` among its sort keys.
- A wallet first allowed 9 epochs whenever any table arrived (5052866d). A privacy test showed that this also covered an entry gateway that trickles.

## What stands in the way

1. **Messages** cost 3.8 core-ms for 20 s, against a roofline of 0.9. The profile is flat: 30% kernel, 15% Tokio, 15% HTTP/2 and gRPC, 7% copies, 5% TLS. Each
   update passes through 3 tasks whose memory is cold after 0.4 s. Only a transport without HTTP/2 would remove a third of that.
2. **The tick.** A payment waits up to 300 ms for it. A shorter one raises the wallet's bytes, the peers' bytes and the messages in proportion.
3. **No stream is shed.** A single starved process loses its cohorts to others. If all are starved at once, every stream is late, wallets leave after 3 epochs, and
   their catch-up competes with the rest. Ending the newest cohorts at all operators alike would keep the others on time.
4. A backlog needs spare cores in proportion to its rate, because every wait reads all of its tables in order.
