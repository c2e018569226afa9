# The CPU time of a zone node and a root node

## Problem

In the first full-size run, a zone node needed 0.28 cores. A seat that got less fell behind, and its zone stalled once the quorum needed it
([full-size-runs.md](full-size-runs.md)).

That is now reproduced on one machine. `shardnote-bench parents --tier zone --rate 2500 --interval-ms 125 --seconds 24` offers a zone its share of the peak, without
proofs. A script pins seat 2 to one core and lets it run for 30 of every 200 ms, so it has 0.15 cores. After 11 s, the script freezes three other seats.

There were two causes:

1. **Too many blocks.** A zone proposed 25 ms after any report. Shards that report at different times made that 29 blocks a second, and the root uses at most 10.
2. **Replay starved.** A node that is 32 blocks behind stops voting and downloads blocks. It still checked every pushed report, on 8 threads beside the one that replays.
   Poseidon, which a replay never needs, was 27% of its profile. It replayed about 20 blocks a second, and so never caught up.

## Changes

| Change | Why |
|---|---|
| A zone block that lacks a shard comes 100 ms after its parent | A complete round is still due at once. The wait ends at a batch age of 190 ms, which faulty senders can already force, so the bound of 2,930 ms is unchanged |
| A node that catches up treats reports as announcements | It pulls the missing ones afterwards |
| A process verifies each committee signature once | A report and the block that cites it have different certificates with mostly the same votes |
| Poseidon runs 8 hashes in the 8 lanes of IFMA | For the levels of a batch tree and the leaves of a seal. A batch of 80 outputs still has 6 hashes that run alone |

## Results

Each node had one worker thread, at optimization level 2. The runs shared 5 cores with builds at a low priority, on a saturated machine.

The last two rounds of the first column alternated the builds. The healthy runs did not, and took 6 to 14 s.

| Build | Slowest batch until its seal, with the needed seat on 0.15 cores (ms) | Healthy: cores of a node | Healthy: blocks/s | Healthy: p50 until the zone's block (ms) |
|---|---|---|---|---|
| Before | 7,807; over 12,000; 9,478; 8,630 | 0.28; 0.29 | 29; 28 | 57; 69 |
| All changes but the interval | 3,534; 7,063; 1,466 | Not measured | | |
| **All changes** | 990; 997; 1,224 | 0.16; 0.17 | 10; 10 | 95; 94 |

So the interval does most, and costs a batch about 30 ms in its zone. The other three changes were not measured apart. Without the interval the seat still
falls behind, and catching up does not reliably take less than 3 s. A root seat in the same test took 2,224 ms, in one run.

A root node below 8 mock zones needed 0.162 and 0.159 cores before, and 0.132 and 0.133 after. That is the cache and Poseidon together; they were not measured apart.
Those mocks make 8 blocks a second in both builds, so what the root gains from fewer zone blocks is not measured.

`--tier zone --zone-count 8` adds the seals of 64 shards. Its 20 nodes and 150 mocks saturated the 5 cores, so reports arrived too old to wait. A zone node needed
0.23, 0.22 and 0.22 cores before, and 0.22, 0.21 and 0.19 after, at 13 to 18 blocks a second. **So the interval gains little where shards' reports take over 165 ms.**

At full size, in one run on other hosts than the first, the healthy mean was 0.24 cores for a zone node, 0.19 for a root node and 0.23 for a shard
node. A zone made 11 blocks a second. The site loss still refused 8,379 of 3.2 million transfers, most of them in one zone. The needed host of that zone
was paused half the time and lost 1.7 of 4 cores to steal. Its zone node used 0.17 cores, and waited 2.4 thread-seconds a second to run. Its shard nodes were equally slow. The zone's
shards had a p99 of 2.2 to 2.8 s in the window before their first refusal. A higher scheduling priority for zone and root nodes is untried.

## Rejected

| Option | Reason |
|---|---|
| An interval of 90 ms without the age limit | It raises the bound against Byzantine leaders to 2,995 ms |
| Tables for the committees' keys | About 22 instead of 30 µs for a signature (estimated), for 30 kB a key |
| Replay without the certificates that a final block cites | It would halve the cost of a replayed block (estimated), and was not needed |

## What is left

The profile of a zone node is flat: the kernel has 18%, tokio 18%, Ed25519 16%, allocation and copies 12%, and Poseidon 10%. Most of it is proportional to messages.
For each seal, a zone node sends 32 seals and about as many progress messages, and receives 24 announcements. Shard nodes were not changed beyond the cache and Poseidon.
