# Bounding peer queues in bytes

## Problem

Commonware gives each channel one inbound queue, of 64 messages for each configured peer, shared by all peers. On a zone node with
100 neighbors, one peer could put 6,400 messages of 5 MiB into a channel whose reader was behind, and others' messages were then
dropped. Outbound, a peer that requested blocks and read slowly could hold 256 responses.

## Options

| Option | Finding |
|---|---|
| A smaller burst | Also throttles honest peers, and the queue stays shared |
| A task that moves messages into per-peer queues | The library's queue still fills whenever that task is not scheduled |
| Count on arrival, and subtract on reading | The library drops messages silently, which would leak the budget |
| **Wrap each connection, and let the frame's buffer own a permit** | The bound holds wherever the buffer is. **Chosen** |

A message costs at least 1/64 of its budget, so one semaphore bounds bytes and count, and the shared queue is never full. The reader
gets a copy, because block caches keep slices of their message. An empty payload keeps no reference to its frame, so it is dropped.

Dropping at once would lose honest traffic: after a stall of the process, a connection reads its whole TCP backlog before the channel's
reader runs. Waiting without a limit would let one stuck channel block that peer's votes. So a frame waits for 1/50 epoch, and later
ones do not wait until one has fitted.

The wrapper reads the first two bytes of Commonware's frame, which is not a public format. The tests in `transport/tests.rs` use real
connections, and fail if it changes.

## Measured

`shardnote-bench load --shards 2 --zones 1 --rate 2000 --seconds 30`, with simulated proofs, on a 32-core machine at a load average of
about 125: the 40 nodes had received 554,000 messages at the last reading and dropped none. The 20 MB/s of a zone at 150,000 transfers/s was
not run; a test sends bursts of 7 MiB from one peer without a loss.

## Details as of release 0.4.0

Each peer has its own budget on each channel, so it cannot crowd out another.

| Received and not yet read | From the own committee | From a parent or child |
|---|---|---|
| Votes, certificates, certificate requests | 256 KiB each | None |
| Timeout notices | 16 KiB | None |
| Blocks, block requests, gossip | 8 MiB each | None |
| Recovery | 8 MiB | 64 KiB |
| Delivery | 8 MiB | 8 MiB |
| **Total for one peer** | **41 MiB** | **8 MiB** |

A budget also holds at most 64 messages, or 16 blocks. Beside it, a connection holds the one message that it is reading, of up to
8 MiB. At 150,000 transfers/s a zone receives about 2.5 MB/s from each of 8 shards, so a delivery budget lasts 3 s.

A message that does not fit waits for 1/50 epoch and is then dropped, and so are the next ones until one fits. Unsent messages
above 16 KiB are limited to 32 MiB for each peer. `dropped_messages_total` counts the drops in both directions; the protocols
above repeat what they need.
