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
