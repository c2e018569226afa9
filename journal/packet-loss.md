# Packet loss

## The problem

Under CUBIC one connection carries about `1.22 x 1,448 B / (round trip x sqrt(loss))`: 0.9 MB/s at 1% and 20 ms. A zone leader sent all
its shards' outputs, 1.4 MB/s, through one connection to each voter, which already had them. At e832dc8, one zone at 2,500 transfers/s
refused about 70% at 0.3% loss, and about 90% at 1%, with all nodes healthy.

## Options

A throwaway prototype at e832dc8 gave the figures of the first four rows: 4 shards at 1,250/s on one machine, with each connection capped
at 0.8 MB/s, where 40% were refused. The proofs of all runs in this entry were simulated, and really verified.

| Option | Result |
|---|---|
| Only slower pulls and gossip repeats | 38 to 41% refused |
| Only separate connections for votes | 7 to 9% refused. After digests they gained nothing |
| **Digests in the proposals of zones** | None refused, p99 0.80 to 0.89 s |
| **And in those of shards** | p99 0.77 to 0.79 s |
| A voter waits 500 ms for missing parts, and pulls and repeats wait 4 to 8 times longer, as in the prototype | Rejected. A Byzantine leader could add that wait to each of its 12 views |
| **A voter requests only the missing parts, after 2 ms** | Chosen. A request lists the digests that the voter holds, so false references of the leader cost no second request. With a wait of 5 ms and no loss, 0.06% of shard proposals needed one, and 3.5% at 1% loss |
| A leader sends whole blocks for 300 views after a request, as before | Removed. Under loss it would turn digests off for good |
| Digests in catch-up | Not built. A restarted node holds nothing that they could refer to |
| **Catch-up from several peers at once** | Chosen, because one connection is slower than a zone's chain grows |
| The gateway restores a zone's outputs from its shard blocks | Not built. It helps no shard stream, and makes one follower wait for eight others |
| **The gateway stripes a late stream over four connections** | Chosen. A stream that is on time stays single, because idle connections restart their slow start |

The exchange of blocks now implements marshal's `Buffer` trait. That replaced Commonware's broadcast actor, and the rule that a block
message never starts with a zero byte. Marshal fetches a whole block as soon as it sees a certificate; a wrapper of its `Resolver` trait
delays that while the parts are in flight.

## What it costs

A faulty node that gossips selectively adds a round trip to honest views with large blocks. With a wait of 5 ms before the request, that
raised the view timeout from 100 to 102 ms in simulated time, and with 2 ms it does not. That test has a round trip of 10 ms, and the
derived bound of 2,910 ms does not include this cost.

## Results

8 shards, one zone and the root at 2,500 transfers/s, on 20 machines of 4 cores in four sites 20 ms apart, with 1,500-byte packets.
The builds were incremental, at opt-level 2. Each row is one run, without the final read of all replicas.

| Build | Condition | p99 of the 5 s windows | Refused | Above 3 s |
|---|---|---|---|---|
| Shortly before ea99913 | CUBIC, no loss | 720 to 770 ms | 0 | 0 |
| | 1% for 60 s | 740 to 830 ms | 0 | 0 |
| | 3% for 60 s | 1,480 ms and more; 770 ms in the next window | **7,998 of 150,000**, as `zone_backlog` | **75**, up to 3,685 ms |
| | 40 ms more on every round trip | 990 to 1,100 ms | 0 | 0 |
| | The same with 0.1% for 60 s | 1,040 to 1,160 ms | 0 | 0 |
| Before 664dd95, with the former admission rules | CUBIC, 3% for 20 s | 1,470 to 2,150 ms | 16 | 1 |
| | CUBIC, a site cut off for 30 s, and its return | At most 1,080 ms | 0 | 0 |
| | BBR, no loss; 1% for 20 s; 3% for 25 s | 760 to 770; 760 to 790; 820 to 900 ms | 0 | 0 |

Nothing was refunded. A zone node stored a block after 74 ms at 1% loss, and after 56 ms without loss. The lag of the gateway's zone stream was
not read.

On one machine with connections capped at 0.8 MB/s, 4 shards at 1,250/s settled everything at a p99 of 801 ms. The checker's final read
failed there, presumably because segments of 4 MiB exceeded its timeout; they now have 1 MiB. With 8 shards at 2,500/s, **3,067 of 75,000 did not
settle and 15,206 were late**. That machine had a load average of 93 on 32 cores, and the generator itself lagged by 9 s.
