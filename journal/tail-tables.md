# Tail tables: waits while a shard is not minted

## Problem

Record tables came only from seals. Without the root or its zone, a shard still saves same-shard payments, so every wait downloaded its
shard's blocks. At 64 shards and 20,000 transfers/s that was 350 KB/s for each wait, and 0.4.0 showed no payment from the tenth second of an
outage on. The target is `paid` within 3 s at p99, for at most 3 times the usual 225 KB in 30 s.

Two related faults have the same fix. A tick that the root or the shard left unfinished had no usable table. And after the outage, every
wait of every shard paid for passes over the whole backlog: 1.9 million outputs after 45 s.

## Roofline

A shard saves 625 outputs/s at the peak, which is 1/64 of a normal table. So the passes are negligible, and a wait costs what does not depend
on the rows: 60 answers in 30 s at 4 operators, each of which reads or expands a selection of 3,840 bytes. At 2 µs each that is 0.5 core-ms.
Its bytes are 50 certified headers of 1 KB, 300 leaves of 33 bytes, and 60 records of 0.75 KB: 105 KB.

## Choices

None of the alternatives was built; their figures are derived.

| Choice | Instead of | Reason |
|---|---|---|
| The answers travel in the updates of the same stream | A second stream | At the onset, 600,000 waits would each upload a selection and 3 keys at once, and hold two chains of checkpoints. The wallet's change is now 40 lines, and its web build and tills get it unchanged |
| The entry gateway names leaf ranges, and peers build any range on demand | Ticks that all operators derive, as for seals | A tick that needs a later block never ends when the shard stops, and a timer cannot be the same everywhere. With named ranges, operators may disagree on the stall and on the ticks. Intervals of block timestamps still make the ranges equal in practice, so each table is built once |
| One stateless call for each round and set of peers | A cohort for each shard | 120 cohorts × 64 shards × 4 peers are 30,000 streams for each process, most with 1 to 8 members. A peer now opens a wait's key a second time, and expands its selection for each table |
| Tables only while the shard is stalled | Always | It would show same-shard payments 0.3 s earlier, and add 45 KB and a second set of answers to every healthy wait |
| Stalled after 1.25 epochs | The 3 epochs of `is_tail_long` | The payments of the first second are 2% of an outage of 45 s, so they decide the p99. A quiet root mints after up to 0.9 epochs. A false alarm costs only answers |
| An update lists unminted leaves singly | Paths in each tail answer | A tick's end is not known when its leaves are sent. A healthy update has about 4 such leaves, so this adds less than one node to it; paths would add 350 bytes to each answer |
| A tail answer moves no position in the receipt tree | Ending the open tick by a timer | A seal that was proposed before the outage can become final after it. An operator with a late feed would then keep another table for good |
| A gap continues the stream, with a sync beside it | Ending it as `Expired` | Tried first. Two existing tests failed, because the sync blocked the records, which was one of the faults to fix |
| The seals' tables omit late batches that pay only their own shard | Answering the whole backlog | After 45 s, 78% of it is over the refund timeout. Its own shard has read it already, and the others can receive nothing from it. Serving processes also no longer fetch those outputs from ingest |

A wait's peers now learn its shard while that is stalled. Hiding it would make each peer answer the tables of all 64 shards. The entry gateway
always knew it.

## Measurements

Proofs were simulated in all of them, except that the payer of the first table proved for real. Each is one run unless it says otherwise, so no
change's own gain has been isolated by alternating runs.

**One shard with 100 transfers/s,** 60 s without the root, and a real wallet that waits 20 s, on 4 cores. The figures of 0.4.0 are from the report of the bug.

| | 0.4.0 | Tail tables |
|---|---|---|
| On 1 Mbit/s | `open` after 2.4 MB | `paid`, 115 KB |
| On an unlimited link | `paid`, 10.5 MB | `paid`, 110 KB |
| A sync beside 3 new waits in each second, with gateways limited to 400 KB/s | Over 60 s | 0.8 s, together with the sync's own tables of unminted batches |

**32 shards with 20,000 transfers/s,** 2,500/s of them with waits, on 25 serving machines, with the root down in seconds 25 to 65. The late backlog was
not yet omitted.

| Payments due in seconds | 15 to 20 | 20 to 25 | 25 to 30 | 30 to 35 | 35 to 40 |
|---|---|---|---|---|---|
| Same-shard `paid`, p99 in ms | 1,450 | 2,780 | 2,890 | 5,100 | 6,830 |
| KB for each wait | 185 | 173 | 174 | 160 | 154 |

The gateways then [collapsed](bugs/tail-tables-block-on-ingest.md). **That fix has not run at this size here.** Before it, the tail's passes and builds
took 1.25 cores of each serving process, or 50 µs for each answer. That is 12 core-ms for a wait, 24 times the roofline. A process answered only about 5
queries from a table at once, so the fixed costs of a table and a pass probably dominate.

**2 shards with 150 transfers/s,** 15/s of them with waits, and 35 s without the root, after that fix and on overloaded shared cores. No wait of 1,050 missed a
settled payment. During the outage and the 10 s after it, `paid` had a median of 1.07 s, and a wait took 159 KB against 151. The p99 of each 5 s was 1.2 to 2.7 s, except in two windows in
which 84 payments failed; the 3 that were logged had no free payer in the generator.

**`measure_tail_cost`** runs 4 operators on one thread, for 64 stalled shards at the peak. In 3 alternating runs on cores that others also used, a second took
0.95, 1.01 and 0.84 core-seconds with 64 waits, and 0.93, 0.96 and 0.90 with 512. So a process spends 0.23 cores on the tables whatever the number of waits, and a
wait's own share was below the noise. A wait received 3.5 KB/s, which is the roofline's 105 KB.

## Wrong guesses

- We expected the window of recent blocks to hold every batch that a stream could need, with ingest as a rare fallback. A fallback that blocks is used
  exactly when ingest is late.
- The roofline counted only selections. Few waits of one shard and one set of peers share a pass, so the fixed costs matter more.

## What stands in the way

- The delay is the sum of three timers: the tick of 0.5 epochs, the round of 0.2, and the stream's heartbeat of 0.6. Sending an update for
  each answer would save about 0.3 s, for one more message in five.
- A peer answers each entry gateway's call in passes of its own. Collecting the calls of all entry gateways for a table would divide the fixed
  cost of a pass among about 20 times as many queries.
- The last 10 s of a backlog are accepted for all shards, so their passes remain: 400,000 outputs at the peak, whatever the outage's length.
- The omitted leaves still extend the receipt tree. A wait gets one node for each 64 of them, which is 15 KB after 45 s.
- A wait does not notice an entry gateway that withholds tail answers. Like a corrupt record, that delays the payment until the next sync.
