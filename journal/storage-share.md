# What storage costs a shard node

One shard ran at 313 transfers/s for 1,030 s, at optimization level 2, on cores that builds shared. Proofs were simulated and really
verified. Each figure is one run. Nothing was changed, because no part is large.

## CPU and syncs

`perf` took 2,023 samples of a node that used 0.27 cores.

| Part | Share |
|---|---|
| The store, nearly all in its memtables | 5.2% |
| Simplex's journal and marshal's archive, in memory | 2.9% |
| The history | 2.8% |
| The log's syncs | 1.7% |
| The rest of the log | 1.7% |

`strace` counted 283 syncs for 145 blocks, 273 of them of the log. The floor is one for each of a block's two votes. The log wrote
66 kB for each block.

## Memory

An earlier run of 15 minutes at half that rate could not tell a leak from caches that fill.

| Seconds | 61 | 243 | 486 | 727 | 969 | 1,029 |
|---|---|---|---|---|---|---|
| Shard node, MiB | 68 | 126 | 176 | 184 | 190 | 197 |
| Zone node | 27 | 42 | 59 | 64 | 65 | 67 |
| Root node | 17 | 19 | 22 | 25 | 28 | 29 |

`heaptrack` followed a shard node for the last 15 minutes, and found 90 MB still allocated. Memtables held 37 MiB, decoded
transactions 23, the ids of finalized transactions 8, the store's cache 5 of its 64, and the history's index of log files 2. Each
has a limit, and flushed memtables were released. So the run shows no leak, but it ended before the store's cache was full. The root
probably still fills its first memtable, which was not traced.
