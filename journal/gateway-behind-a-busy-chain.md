# On lossy links a gateway fell behind a busy zone

- **Found by** a model that tested lossy networks.
- **Symptom.** With 0.5 MB/s for each connection and 1,250 transfers/s, the gateway was over 120 blocks behind the zone after 30 s, and 1,706 transfers took over 3 epochs. That is one run, at a load average of 75 to 103 on 32 cores.
- **Cause.** A gateway read each chain over one connection, and the zone's blocks need about 0.9 MB/s. The history checker's final read also failed, because a segment of 4 MiB needs longer than its timeout.
- **Fix.** After a late block of 16 KiB or more, a stream uses 4 connections to its node, each with every fourth block. `StreamBlocks` has the field `stride` for that, as in 8c402dd, and here a response header confirms it, so that nodes of 0.2.0 still work. The stream changes over by itself, so it need not win a race first. A node's streamed segments have at most 1 MiB.
- **Test.** `late_and_large_blocks_arrive_on_several_connections`: one connection carried all 1.03 MB before.
- **On real processes.** The same run followed twice, at a load average of about 120, and the gateway kept up with the zone in both. With real disk syncs, 165 of 37,500 transfers were refused, the p99 was 2,668 ms, and the slowest took at least 3,200 ms. With syncs that did not wait for the shared disk, none was refused, and the slowest took 2,102 ms. Proofs were simulated and really verified.
- **Cost.** 4 further connections for each stream of such a chain. A slow source of it is raced every 2 epochs instead of twice in an epoch. Speed was not measured.
