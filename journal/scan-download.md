# The scan wallet's download

## Request times

The wallet sent its next request when it had scanned the last response. With 1,024 outputs in a batch that took 17.3 ms if it was paid
and 13.7 ms if not, and one sample classified 83% of cases.

| Option | Assessment |
|---|---|
| Build the batch tree always | Storing a note still takes time, and every wallet pays for the hashes |
| Start requests on fixed ticks | The gateway chooses when it answers, so it can place a tick between the two durations |
| **Download into a queue, then pause for 32 ms times a power of two** | The pause starts when the download ends, so the gateway cannot move its end |

Only the last was built. A test with a virtual clock shows equal request times for commits of 0 and 3 ms; the measurement with real time
was not repeated. A scan that ends near a power of two, and a catch-up that fills the queue, still show how long scanning takes.

## Slow links

A 1 MiB segment takes 22 s at 384 kbit/s. The wallet fetched two at once and gave a gateway 3 epochs. The cancelled responses then delayed
the next probes, so it never committed a block.

Now one segment is in flight, and a timeout starts again while 4 kB/s arrive. That alone would let one gateway hold a wallet at 4 kB/s, so
the wallet moves to the next gateway after a slow segment. It also keeps the epochs that it used to fetch twice.

The download stops at the tip that came with the shards' statuses. Otherwise, after a long download, the last block is newer than the
statuses, and the root seems to be behind.

## Through the real binaries

At 57c85d9, `wallet balance` read a backlog of 1,600 transfers from 4 gateways through one proxy of 384 kbit/s. It took 99 s, received
4.0 MB, and showed the right balance (one run).
