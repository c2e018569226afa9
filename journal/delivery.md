# Delivery between chains

## Problem

Any node of a parent chain may lead the next view, so all ten need each child's reports. At peak a zone has 8 shards with
5,000 outputs/s, or 1.4 MB/s. If every child node pushed to every parent node, each would receive, decrypt and decode 14 MB/s on
its one core. With one sender for each receiver, 3 dead nodes leave 3 leaders without reports, and a payment crosses four hops
within 3 s.

## Options

These were compared by analysis. Only the last was built.

| Design | Copies received | Added by 3 dead or lying senders |
|---|---|---|
| All to all | 10 | none |
| Four senders push | 4 | none |
| Only the child's leader pushes, and receivers poll for gaps | 1 | a polling interval, for 3 of 10 blocks |
| One fixed sender pushes, three announce, and the receiver pulls | 1 | 40 to 120 ms and a round trip, on every block |
| **The same, and the last sender that delivered keeps pushing** | 1 | the same, once |

Root headers are about 700 bytes and only the newest matters, so downward all four senders push and nothing is pulled.

## Details that follow from Byzantine senders

**Each announcer has its own timer.** Pulling from whoever announced first fails, because three liars can always
announce first. With a fixed delay for each sender, a lie costs the receiver one small request and delays nothing.

**A report has a size limit although its certificate is valid.** A header proof may carry any number of true descendant headers.
A liar could pad one beyond the size of a parent block; the receiver would buffer it, never be able to propose it, and ignore the
short version as a duplicate. Three liars reach all ten receivers, so the child would never be certified again.

**Reports after a gap are dropped, not buffered.** The buffer is then one contiguous run with one cursor, and a gap costs one pull.

**A sender finds the next batch by a galloping search on the batch counter.** After a day's partition an idle shard has 80,000
empty blocks; the search reads about 35 headers.

## Measured

| Run | Result |
|---|---|
| Simulated cluster, 5 ms links, healthy | A batch is certified 55 to 60 ms after it is saved. No report is received twice and nothing is pulled |
| The same with 3 dead nodes in each committee | Receivers pull until they have new providers, and then never again |
| 30 processes at 500 transfers/s, load average 100 on 32 cores, one run | 2,114 reports received for 1,919 new ones (1.10), with 188 pulls: a late process makes its receiver change provider |

Removing the pulls makes 4 of 8 simulation seeds strand receipts; see `simulation.md`.

## Details as of release 0.4.0

Delivery stores no position. A sender reads its finalized chain, and a receiver's position is part of its replicated state.

Node `i` of a committee serves nodes `i` to `i + 3` (modulo 10) of each adjacent committee. Every receiver thus has four senders,
of which at least one is correct.

**Upward**, a *report* is a certified header, with the batch's outputs if it is a shard's. Every block with a batch is reported;
of the others only the newest.

1. One sender, the receiver's *provider*, pushes each report. The other three announce only their height.
2. If an announced report has not arrived after 40, 80 or 120 ms, the receiver pulls it from that announcer. Each announcer has
   its own delay and timer, so a false announcement delays no other pull.
   An unanswered pull is repeated when a message of that sender arrives after a timeout of 200 ms, which doubles up to 1,600 ms.
   No message arrives while the connection carries the answer, so a slow link gets no duplicates.
3. The last sender that delivered a new report becomes the provider, so a dead provider costs one delay, not one for each block.
   A receiver that lacks no report also replaces a provider that has been silent for 1.5 s.
4. While a sender's answers end below its head, it only announces, and the backlog has the whole link.
5. After a full answer, only the provider is asked. Another sender is asked again if no full answer follows within twice the time that
   its own last answer took, or 10 s. So senders that share a link do not fill it with copies.
6. From a pull of more than 8 blocks until 10 s after fewer are missing, each sender but the provider is asked later: by twice the time
   that it last needed for the missing blocks, or at first by 45 ms for each. At most 64 blocks count.

A receiver has one task for each child chain. It checks the certificate and the outputs before it buffers a report, and buffers only reports that continue its position
(REPORT-1, REPORT-2). A buffered report can be replaced:

- If its proof has more than 8 descendant headers, the receiver asks its other three senders, and keeps the shortest valid proof.
- If the ledger refuses its certificate, as after a key change, the receiver drops it and its successors, and pulls them again.

**Downward**, only the newest root header matters. All four senders push it, and zones relay it without waiting for a zone block,
once they have its root block.

For backpressure, the same senders push a *progress* message at most every 125 ms, and only after new batches. It
holds the zone's newest certified header, and the root's with the status of all shards.

Every sender repeats its newest height or root header after 750 ms without a newer one.

| Limit | Value |
|---|---|
| Buffered reports of one child chain | 1,024, or 8 MiB with their outputs |
| One report | 2 MiB |
| One answer to a pull | 64 reports or about 1 MiB; 16 MiB/s to each receiver |
| The sender of an invalid message | Ignored for 5 s |
