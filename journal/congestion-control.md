# BBR, and dials that yield

## Problem

Packet loss limits a CUBIC connection: a test transfer carried 1.1 MB/s at 1% loss and a round trip of 23 ms. Commonware's sockets cannot select
an algorithm. Two peers on a slow link also refused each other's dials most of the time.

## Choice

Both changes come from 8c402dd, whose journal has their measurements on machines. The peer network has its own sockets, every connection
asks for BBR, and the peer with the later seat pauses after a mutual refusal. The gain of the dials was not measured again.

## Measurements

One machine whose other cores were busy, simulated proofs that every node verified, and one run for each row. The build had lazy batches
([admission.md](admission.md)), and neither rounds nor zone blocks without outputs.

| Condition | Load | Refused | Late | p99; slowest |
|---|---|---|---|---|
| Nodes' connections capped at 0.5 MB/s, before these changes | 4 shards, 1,250/s for 25 s | 0 | 0 | 762; 886 ms |
| The same after them. The generator lagged by 394 ms at p99, instead of 12 | 4 shards, 1,250/s for 10 s | 0 | 0 | 1,417; 1,776 ms |
| 1% loss and a round trip of 20 ms, CUBIC | 2 shards, 625/s for 12 s | 0 | 0 | 1,260; 1,560 ms |
| The same, BBR | The same | 0 | 0 | 1,821; 2,082 ms |

- **These runs show no gain of BBR.** Its one run was slower. At this load no connection reaches CUBIC's limit, and a zone's share of the peak,
  2,500/s, was not run.
- The cap passed before the changes, so the digests in proposals had already fixed it.
- The loss came from a delay line on a TUN device in a network namespace, whose route fixed the algorithm. The generator's connection was exempt.
  With it lossy too, 1,250/s under BBR made 7,734 transfers late: one such connection did not carry the submissions, and its requests timed out.
  The same run under CUBIC did not end within 60 s.
