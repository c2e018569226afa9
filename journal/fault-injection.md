# Injecting faults into real processes

The shipped binary may hold no fault hook, and the runs must work in CI, where there may be no privileges.

| Fault | Considered | Chosen |
|---|---|---|
| Partition | Network namespaces with a packet filter need root, and a one-way packet loss soon stops TCP in both directions | A loopback proxy with one listener for each pair of neighbors (1,830 for 70 nodes). It holds one direction's bytes while the other flows |
| Clock skew | libfaketime is one more installation; time namespaces do not shift the wall clock | A preloaded library of about 100 lines, compiled at run time |
| Full disk | A small tmpfs needs root and makes syncs free; `RLIMIT_FSIZE` gives EFBIG and leaves `statvfs` unchanged | The same library: `statvfs` reports no space and writes fail with ENOSPC |

Only the chosen options were built. None drops unsynced writes; the simulation covers that.

## When is settlement promised?

Excusing every transfer near a fault would let the check never fail. A chain counts as unhealthy only while more than 3 of its nodes
are faulty or recovering, and a node's recovery is excused for at most 15 epochs, so a chain that does not come back is a
violation. In the 240 s run below, all chains together had 9 outages.

## Findings

1. **A store that cannot be opened.** 9 overwritten bytes in a keyspace's `current` file made fjall report `NotFound`. The node took
   that for a transient I/O error and restarted twice a second, forever. A missing file now counts as corruption, and the store is
   moved aside.
2. **A wall clock that steps back.** At 8049ef2, `faults --seed 1 --seconds 240` (241 faults, 1,000 transfers/s) kept every safety
   property, but 2,614 transfers missed 3 epochs while their chains should have been healthy; the slowest took 8,891 ms. Two of
   three smaller seeds failed too. The first guess for one of them was a gateway that was killed a second earlier, and another
   looked like a failure to recover from a full disk. In both, a root node's clock had been 300 epochs ahead, much earlier in the
   run. Commonware's runtime gives the wall clock to its deadlines and rate limiters, so after the step back the node stopped taking
   part, at times while it still reported that it was voting, and the next 3 faults took the quorum. A node now restarts in its own
   process when its clock steps back by more than an epoch. `clock-steps.toml` is the reproduction.

   | `clock-steps.toml`, 2 shards, 1.5 s epoch | Recovery after the step | Slowest transfer | Violations |
   |---|---|---|---|
   | Before | 39 s, when the other nodes returned | 15,299 ms | 51 late transfers |
   | After (5bb3cdc) | 1 s | 1,990 ms | 0 |

   A first version of that schedule killed the other nodes 6 epochs after the step and passed without the fix, because the stall fell
   within the 15 excused epochs (and its one shard had no cross-shard transfers).
3. **Open.** With the fix, the same 240 s seed still had 381 late transfers, the slowest at 5,216 ms, scheduled at 229 s, as an outage
   of its destination ended. That host was contended: the virtual CPUs waited 1,572 s against 6 s in the first run, and the median
   latency was 1,129 ms against 207 ms. The run has not been repeated on a quiet host, so overload is a guess.

## Review of the delayed faults

A second model reviewed a231a3d, which delays a fault whose targets are all held, by reading, and accepts it. It changes no
assertion and injects faults that were dropped before; a poll that finds no target holds no process, and the wait ends with the
traffic. It has two limits. A delayed fault can overlap later ones, so a committee may have fewer than 7 untouched nodes where the
schedule left 7. A fault whose targets are held until the end is still dropped, which the test's count of kinds reports.
