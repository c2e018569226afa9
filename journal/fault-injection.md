# Injecting faults into real processes

The shipped binary may hold no fault hook, and the runs must work in CI, where there may be no privileges.

| Fault | Considered | Chosen |
|---|---|---|
| Partition | Network namespaces with a packet filter need root, and a one-way packet loss soon stops TCP in both directions | A loopback proxy with one listener for each pair of neighbors (1,830 for 70 nodes). It holds one direction's bytes while the other flows |
| Clock skew | libfaketime is one more installation; time namespaces do not shift the wall clock | A preloaded library of about 170 lines, compiled at run time |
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
schedule left 7. A fault whose targets are held until the end was still dropped; it is now an `injection` violation.

## Faults of whole committees

The runs above passed while scripts that damaged all 10 nodes lost history and halted chains. The runs never gave a whole committee
a disk or clock fault, `durability` read only the last block, and nothing read a probe. So they gained 7 kinds and 2 properties.

| Question | Options | Chosen |
|---|---|---|
| Capping a connection | `SO_MAX_PACING_RATE` from the library applies to every socket from its creation | The proxy, which knows both ends and can start and stop. It also replaced a test's second proxy |
| Silent name servers | A mock server needs its own `resolv.conf`, and so privileges | The library answers `getaddrinfo` itself. It replaced three other preloaded libraries of the tests |
| Proof of injection | Log lines tie the tool to the product's wording | Counters in the library and the proxy. A fault lasts until they move |
| What excuses a chain | One set of outages for all properties would excuse a halt on slow links | Slowness and isolation excuse only the deadline, not `liveness` |

Each run had 2 shards, 1 zone and 4 gateways on tmpfs. The load's proofs were simulated and the wallets' real. Other work kept the load
average of the 32 cores between 120 and 490, hence the long epochs and low rates. A rolling wipe of 10 nodes counts as one fault.

| Build | Run | Epoch | Rate | Faults | Transfers | Violations |
|---|---|---|---|---|---|---|
| Before 3c0801e | `every-kind.toml` | 2.5 s | 20/s | 18 | 1,300 | 0 |
| The same | `committees.toml`, twice | 1.5 s | 150/s | 14 | 27,000 | Only those of mistakes 1 and 2 below |
| The same | `--seed 1 --seconds 300` | 1.5 s | 100/s | 176 | 30,000 | 3 late transfers, at most 4,753 of 4,500 ms |
| Before 924af20, with the fixes | `--seed 2 --seconds 600` | 2.5 s | 60/s | 199 | 36,000 | 0 |
| The same | `committees.toml` | 1.5 s | 60/s | 14 | 10,800 | 0 |
| The same | `clock-steps.toml` | 1.5 s | 20/s | 3 | 4,440 | 0 |

The 3 transfers were late at a load average above 400. Overload is a guess; that seed was not repeated. In the two runs at 60/s, members
restored their wallets 56 times, and 602 of 16,437 health reports were alarms. After bit flips on all 40 nodes, the last one voted again
5.7 s after the restart.

No check found the three faults of the product. They came from reading the logs of these runs:

1. **Silent lookups isolated a node that every peer could reach.** After its connections were reset, it had no peer for about 20 s. A dial
   waited for the first lookup of its host, and Commonware refuses a peer's connection while it dials that peer. Now a dial never waits for
   a lookup. In `committees.toml` the reset node reported `no_quorum` before the change, and not after it.
2. **A rolling restart logged "one key runs twice".** Conflicts were counted for each witness, so brief conflicts of five different seats
   added up. They are now counted for each seat and pair of processes.
3. **The end of a health problem was never logged,** because the default filter dropped that line.

One behavior remains. A node whose newest block is old follows a step back towards that block at once (rule TIME-3); it was seen with
450 ms. The node cannot tell this from the correction of a clock that had stopped its chain.

The tool's own mistakes:

1. `fail_sync` waited until every target had failed a sync. Nine had, so the chain stopped and the tenth never synced. The fault now ends
   for each target separately. The shard did recover 5 s after those 197 s of EIO.
2. Newer blocks of a replica were dated to the end of the run, which looked like a stall with false health. They are now dropped.
3. Three runs were discarded, because `cargo test --test faults` had rebuilt `shardnote-bench` but not `shardnote`.

## With 1 s epochs

At de92afd, `shardnote-bench faults --shards 2 --zones 1 --seed 1 --seconds 270 --epoch-ms 1000 --rate 200` injected 241 faults and
found no violation. Of 54,000 transfers, 52,657 settled, 536 were refunded, 672 were refused as overloaded and 135 were not sent. The
data was on tmpfs, and the load average was 90 to 180.

## Details as of release 0.4.0

### Faults

The `shardnote` binary has no fault hook, and no fault needs privileges.

| `kind` | At the start | At the end | Injected by |
|---|---|---|---|
| `kill` | SIGKILL | Restart; at once if `epoch_count = 0` | Signal |
| `pause` | SIGSTOP | SIGCONT | Signal |
| `throttle` | A slow host: SIGSTOP for `pause_epoch_count` and SIGCONT for `run_epoch_count`, in turn. Each is at most 1 | | Signal |
| `partition` | Nothing passes between `targets` and `peers` | Held bytes are delivered | TCP proxy |
| `partition_inbound`, `partition_outbound` | The same, only towards or only from `targets` | | TCP proxy |
| `delay_links` | Each round trip between `targets` and `peers` takes `delay_epoch_count` longer | | TCP proxy |
| `cap_links` | Each of their connections carries `bytes_per_epoch` in each direction | | TCP proxy |
| `silence_dns` | Lookups of the peers' host names block. The first target is disconnected until one has begun | They fail, and new ones succeed | Preloaded library |
| `skew_clock` | The system clock steps by `skew_epoch_count`. A node ignores a brief step | It steps back | Preloaded library |
| `fill_disk` | No free space is reported, and writes to the data directory fail with ENOSPC | Space returns | Preloaded library |
| `slow_disk` | Each sync takes `delay_epoch_count` longer | | Preloaded library |
| `fail_sync` | EIO from the next sync of each kind of file, from all syncs but the log's, or from all | | Preloaded library |
| `wipe_disk` | SIGKILL; the data directory is deleted | Restart | Files |
| `wipe_in_turn` | `wipe_disk` for `epoch_count` on each target, once the previous one is `/ready` | | Files |
| `flip_bits` | Bits flip at 8 offsets of each running target's history, 4 of them beyond local correction, and at 1 of its store | SIGKILL of all; one sector of each log file is overwritten; restart | Files |
| `corrupt_file` | SIGKILL; one random file is overwritten in part, truncated or deleted | Restart | Files |
| `roll_back_disk` | The data directory is copied | SIGKILL, and a restart on the copy | Files |
| `kill_wallet` | `wallet send` is killed while it proves, after it submits or once it is saved | It runs again with the same `--id` | Signal |

`kill`, `pause`, `wipe_disk`, `wipe_in_turn` and `roll_back_disk` also apply to gateways. The proxy is between nodes; gateways still
reach every node. Neither a kill nor a failed sync drops unsynced writes.

History ranges have 128 heights, so that they are completed and rewritten during the faults.

The proxy and the library count the bytes and calls that each fault affects. A fault lasts beyond its `epoch_count` until it has had
an effect, and one that has none is an `injection` violation.

The preloaded library needs Linux with glibc and a C compiler. Without them a random schedule leaves its five kinds out, with a
warning and the cause in `unavailable_faults`, and a schedule file that uses them is refused.

### Wallet flows

Four flows of real `shardnote wallet` commands repeat for the whole run. Each command is killed at a random step and then
repeated until it succeeds.

| Flow | One round |
|---|---|
| `payroll` | An employer pays 20 wages to workers on up to 4 shards, and repeats every earlier payroll that has refunded or unpaid rows. |
| `shop` | A customer pays 3 invoices, and the shop sweeps its notes. |
| `scan` | A member is paid. It then pays one id from three devices at once: its wallet, a copy from before the round, and a new restore from the mnemonic. |
| `light` | The same with a light wallet. The flow needs 4 gateways, and is left out with fewer. |

### Schedules

Faults of links and `silence_dns` combine with any fault. Every other fault leaves out a process that one of the others already
holds, and waits if that leaves it none. `flip_bits`, `fail_sync` and `skew_clock` wait for all their targets.

Without `--schedule`, the seed draws up to one fault per epoch, of every kind. Most leave 7 nodes of each committee running.
While 3 are stopped or cut off, a fourth is paused for 100 of every 200 ms, or 180 of 210.
Now and then half or all of one committee fails or is slow, for up to 16 epochs. A seed fixes the schedule and the traffic, but not the
timing of real processes.

### What is checked

- Everything that the history checker and the audit check, for the zones too. For `health`, every
  process's `/serving` is read once per epoch, and `shardnote status --nodes` runs every 2 epochs. It may report
  `refusing_payments` only within 30 epochs of a client's refusal, and `too_few_operators` only while fewer than 4 gateways are free of faults.
- Every transfer settles within 3 epochs, unless one of the chains that carry it has an *outage*: more than 3 of its nodes are
  faulty or recovering, and 3 epochs after that. A node is recovering until it votes and holds a new block, for at most 15
  epochs. A shard that is only cut off from other chains must still settle its same-shard transfers.
- Slow links, slow disks and isolation from other chains never excuse a chain from `liveness`. A throttled node, silent lookups, and a clock step that
  nodes must ignore, excuse nothing.
- No block is dated more than an epoch ahead, unless a clock step has lasted long enough for nodes to follow it.
- No process panics or exits by itself, and every one is current again within 60 epochs of the last fault, without an operator.
- Every wage, invoice and killed `send` arrives exactly once, every invoice ends as `paid`, a sweep merges the shop's notes, and
  no wallet has lost or locked anything but fees. All devices of a member show the same balance.

The report has the keys of `shardnote-bench load`, which include each shard's latency in 5 s windows, and also `fault_count`,
`fault_counts`, `faults` (each with its `recovery_ms`), `outages`, `health`, which counts the probes and their alarms, and
`wallet_flows`, which counts each flow's payments, refunds, sweeps, restores and kills.
