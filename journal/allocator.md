# The allocator, and where a server's memory goes

**Problem.** With glibc's allocator, a gateway reached 1,473 MiB in a soak while its table cache held 601, and 2 GiB of a serving process at full size
had no explanation. Nodes rose in steps. `wallet serve` was bounded only by a limit of 2 arenas, which cost it 22% of its speed.

## Heap profiles

heaptrack followed the last build with glibc for 8 minutes at 100 transfers/s, on one shard, with simulated proofs.

| Process | Peak of the live heap, in MiB | Its largest parts | Resident at the end |
|---|---|---|---|
| Gateway with all roles | 132 | 85 for a page being built or scrubbed, 12 record tables, 7 recent blocks, 6 memtable | 233 |
| Shard node | 83 | 30 memtables, 27 transactions in the mempool's caches | 145 |
| Zone node | 81 | 48 mailboxes of fixed size, 19 memtables | 102 |

No profile shows a leak. The resident figures include heaptrack's own memory. The causes are these:

- **Freed memory in glibc's arenas.** Tables and proofs allocate tens of MB on many threads, and each arena keeps its own peak.
- **Memtables.** An entry takes about twice the bytes that the store counts, and `lsm-tree` frees a flushed memtable only at a later flush or compaction.
  That is a node's step of 20 MiB for each table.
- **Connections.** 8,000 idle TLS connections took about 50 KB each, so 15,000 waits need 750 MB.
- **Spare capacity.** Borsh grows a vector by doubling, so the window of recent blocks held more than it counted. Batches are now shrunk.

The 2 GiB of the serving process at full size were not reproduced as such.

## Options

Each allocator was preloaded into one executable. `serve` made 24 payments from 8 notes with real proofs, on 8 cores of its own beside a busy
machine, in the order of the table. The gateways ran `measure_payers` at 300 payers/s for 15 s, once each.

| Allocator | `serve`, payments/s | Its MiB right after them | Cores of serving; ingest | Peak MiB of serving; ingest |
|---|---|---|---|---|
| glibc with 2 arenas | 2.63, 2.81, 3.08 | 433, 409, 369 | | |
| glibc | 3.17, 3.41 | 836, 806 | 0.61; 1.44 | 1,229; 457 |
| glibc, mmap from 128 KiB | 2.87, 3.13 | 186, 145 | 0.69; 1.64 | 1,154; 421 |
| **jemalloc with background threads** | 2.87, 3.37, 3.33 | 540, 551, 565 | 0.61; 1.45 | 1,175; 491 |
| mimalloc 3 without huge pages | 2.92, 3.44 | 788, 763 | 0.66; 1.59 | 1,204; 820 |
| mimalloc 3 | Not run | | 0.59; 1.31 | 1,393; 1,273 |

jemalloc is as fast as plain glibc, and 8 to 20% faster than the arena limit. It returns memory by age, so it reuses the pages of a busy process, and an
idle `serve` falls to about 110 MiB. A fixed threshold is the smallest, but faults in every large buffer again, and the cluster's virtual machines make
that dear. mimalloc is the fastest only with huge pages, at 2.6 times the memory of ingest. The build now needs `make`.

A wrong guess: the C library had 14% of a serving process's profile, so a new allocator would gain about 10%. Over a third of that was `memmove`, and
the gain is within the noise of these runs.

## The soak

The old check allowed 3% of growth in an hour, which fails while a bounded cache fills. The new one subtracts the caches' gauges. Each cache and
the rest must stay within [their bounds](../docs/memory.md), and the rest may grow by 16 MiB in the last third, plus the caches' change.

One run had 2 shards, 5 operators with separate roles, 60 transfers/s and a table cache of 16 MiB, on saturated cores. Its build had jemalloc, and none of the later changes to
tables. **It was stopped after 40 of 55 minutes for lack of disk, and the limits were set from its samples,** so no run has yet tested the committed limits.

| MiB outside the caches, lowest quartile | Minutes 0 to 7 | To 13 | To 20 | To 27 | To 33 | To 40 | Peak |
|---|---|---|---|---|---|---|---|
| Root node | 67 | 74 | 74 | 75 | 75 | 94 | 96 |
| Zone node | 75 | 101 | 104 | 117 | 106 | 121 | 236 |
| Shard node | 30 | 83 | 96 | 108 | 128 | 108 | 237 |
| Serving | 32 | 58 | 65 | 71 | 72 | 70 | 85 |
| Ingest | 22 | 47 | 76 | 93 | 99 | 98 | 159 |
| Sync | 26 | 83 | 104 | 174 | 128 | 117 | 389 |
| Audit | 22 | 48 | 60 | 77 | 77 | 74 | 118 |
| `serve` of a shop | 104 | 106 | 99 | 97 | 105 | 122 | 363 |

The columns have equal numbers of samples, so their minutes are approximate. The root's last step is its first flush. All 66 processes pass. With a leak of 1 or 2 MiB a
minute added to the samples, 33 and 60 fail. Only the table cache has a setting, so the other caches were far from full, and their limits rest on the code.
