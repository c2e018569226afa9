# The cost and the checks of the fixes since 0.2.0

## Cost

`shardnote-bench load --shards 4 --zones 2 --rate 1250 --seconds 30`, in three alternating runs on an idle 32-core AMD EPYC. Proofs were
simulated, and every node verified them. All 37,500 transfers settled in each run.

| | 36fb69c | 8aedb6b |
|---|---|---|
| Cross-shard p50, ms | 506, 472, 458 | 492, 473, 455 |
| Cross-shard p99, ms | 763, 711, 701 | 740, 708, 694 |
| CPU seconds | 926, 905, 916 | 909, 915, 918 |

The difference is within the noise. This does not measure the start of a node with a large state, which now hashes all of it, or wallets.

## Checks at 8aedb6b

Each had 10 to 14 cores of a machine that also ran other work.

| Check | Result |
|---|---|
| `simulate --seconds 30`, seeds 0 to 499 | No violation |
| `faults --seed 1 --seconds 240` | No violation in 231 faults; 102,814 transfers settled, 164 were refunded and 1,871 refused |
| `check-promises --epoch-ms 1500 --load-rate 20`, on the programs of 445542e | Passed, with 356 payments. A first run hung in the check's own start of `serve` |
| The same with `--upgrade-from` 0.1.0 | Passed, with 747 payments. A first run failed in the check itself: it asked 0.1.0 for a command and a property name that it lacks |
