# The first end-to-end version

Commit **cc5bd40** is the first in which a member pays a member on another shard with a real proof, through all three tiers of
real processes, and the payee spends the money. `shardnote demo` shows it.

The latency benchmark came later. At **8049ef2**, on an idle 4-shard, 2-zone devnet on 32 AMD EPYC cores, with 50 payments of each
kind and real proofs (`shardnote-bench latency`, one run):

| From submission | Median | Maximum | Limit |
|---|---|---|---|
| Same-shard, saved | 33 ms | 69 ms | 500 ms |
| Cross-shard, saved | 32 ms | 77 ms | |
| Cross-shard, settled in the payee's wallet | 573 ms | 1,019 ms | 3,000 ms |

Nearly all of a cross-shard payment's time is the wait for the next seal, which is uniform over one epoch. The demo always shows
about 1 s, because each of its payments starts right after a mint; the benchmark therefore pauses for a random part of an epoch.

An earlier run of the same benchmark shared its 32 cores with compilers, at a load average of 45 to 117. It missed the limit: 2
same-shard payments took over 500 ms (median 243 ms, maximum 583 ms), and the slowest cross-shard payment took 2,684 ms.

## Devnet choices

| Problem | Rejected | Chosen |
|---|---|---|
| `down` must never signal a reused pid | Comparing start times in `/proc`, which is Linux only | The process inherits the lock of its pid file; an unlocked file names no process |
| Devnets that start together need distinct ports | Binding port 0: the port is ephemeral, so an outgoing connection can take it while its node is stopped. Lock files: they need a shared directory | The UDP port of the same number is the reservation |
| A killed demo or test leaves 41 processes | A signal handler, which misses SIGKILL | A child waits for the end of a pipe and then stops the devnet |
| The epoch on few cores | | 1 s for every 5 nodes per core. The demo on 2 cores (4 s epoch) used 48 core-seconds in 92 s, so this leaves most of the machine for proving and load |
