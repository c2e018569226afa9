# Slow links, slow disks and power loss on separate machines

The backoff of timeouts and the write-ahead log had run only in simulated time and on loopback. These runs used 10 virtual machines of
2 cores, each with one node of the root, a zone and 2 shards, and one of 8 cores for 5 gateways, the generator and the wallets. Packets
had 1,500 bytes, under BBR. The load was 300 transfers/s with simulated proofs; the wallets' proofs were real. Each is one run.

## A restarted node never reconnected

At 2900008, with a 500 ms round trip, a restarted machine had no peer for the remaining 35 s of the delay, and all of them 1 s later.

Commonware reserves a peer while it dials, and refuses that peer's own connection meanwhile. Its interval between dials, 250 ms here,
counts from the start of a dial. A refused handshake took two round trips, so both sides were always dialing. The test on loopback
missed it: its proxy accepts the TCP connection at once.

| Option | Verdict |
|---|---|
| A longer interval | Not built. It also limits inbound connections, so every reconnection on a fast link would wait as long |
| Only the lower key dials | Not built. A node that has moved must be able to dial all its peers |
| Cancel the own dial when the peer's arrives | Not built. The listener asks once whether it may accept, and the interval would still refuse |
| **A random pause after a failed dial, of up to 3 times its duration and at most 2 s** | Chosen. Peers answered within 2 to 4 s |

With the pause, the four nodes were ready after 13, 23, 24 and 26 s. Two logs that were read show about 20 s of that in catching up on
55 blocks. The cause was not found; the simulation needs 2 s for a rejoin.

| Run | Healthy p99 | 500 ms round trip | 200 IOPS | Ready after a restart at 200 IOPS |
|---|---|---|---|---|
| Without the pause | 0.64 to 0.89 s | 5.6 to 11.3 s | 1.1 to 1.4 s | 6.3 s |
| With it | 0.68 to 0.75 s | 5.6 to 9.2 s | 1.1 to 1.4 s | 5.9 s |

All 54,000 transfers of each run settled. The checker reported 5 `supply` violations in each: 4 payments that two wallets made from
the command line, of which the generator did not know, and their 4 fees. The generator's own wallets do not pass `--allow-delay`, and
refused to pay at 500 ms.

## Power loss

At 2900008, keys, logs and data were on the volume that lost its unsynced writes. Three machines lost power once, and then all ten
three times, 20 s apart. The checker found no violation, with `durability` over every height, and the audit passed. Of 25,500
transfers, 133 were refused just after the restarts.

The same schedule with `vote-before-sync.patch` failed at the first loss of all ten. The gateways held a certificate for height 3,614
of shard 0, no node had more than 3,608, and no chain resumed. The generator never finished, and the audit failed.

## Why a restart took 20 s

The first guess was TCP's slow start: catch-up asked a peer that it had not measured for each megabyte, so each response used a cold
connection. It now asks all at once (`packet-loss.md`). But five nodes that were restarted at a 500 ms round trip, under 1,200
transfers/s on 8 shards, still needed 16 s to more than 22 s. Their logs showed the first peer after 2 to 5 s, and the sixth after 11 to
20 s.

A connection succeeds only if the other side does not dial for the 1.25 s of the handshake. With two random pauses of at most 2 s, that
has a chance of 14% (derived). Commonware's interval between connections made it worse, because each suppressed dial started it again.
Now the node with the later seat pauses for three times the failed dial, and that interval applies only to dials.

In one more run, under CUBIC instead of BBR, the five nodes had a quorum after 4 to 7 s and voted after 6 to 13 s.
