# The cost and the checks of the fixes since 0.2.0

## Cost

`shardnote-bench load --shards 4 --zones 2 --rate 1250 --seconds 30`, in three alternating runs on an idle 32-core AMD EPYC. Proofs were
simulated, and every node verified them. All 37,500 transfers settled in each run.

| | 36fb69c | 8aedb6b |
|---|---|---|
| Cross-shard p50, ms | 506, 472, 458 | 492, 473, 455 |
| Cross-shard p99, ms | 763, 711, 701 | 740, 708, 694 |
| CPU seconds | 926, 905, 916 | 909, 915, 918 |

A second series, after the later fixes:

| | 36fb69c | ae0794a |
|---|---|---|
| Cross-shard p50, ms | 478, 514, 480 | 493, 490, 484 |
| Cross-shard p99, ms | 724, 807, 722 | 755, 743, 724 |
| CPU seconds | 927, 896, 885 | 909, 886, 900 |

The differences are within the noise. This does not measure the start of a node with a large state, which now hashes all of it, or wallets.

## Checks at 8aedb6b

Each had 10 to 14 cores of a machine that also ran other work.

| Check | Result |
|---|---|
| `simulate --seconds 30`, seeds 0 to 499 | No violation |
| `faults --seed 1 --seconds 240` | No violation in 231 faults; 102,814 transfers settled, 164 were refunded and 1,871 refused |
| `check-promises --epoch-ms 1500 --load-rate 20`, on the programs of 445542e | Passed, with 356 payments. A first run hung in the check's own start of `serve` |
| The same with `--upgrade-from` 0.1.0 | Passed, with 747 payments. A first run failed in the check itself: it asked 0.1.0 for a command and a property name that it lacks |

## Later checks

The machine was busy during all of them.

| Check | Commit | Result |
|---|---|---|
| Both leader attacks, seeds 0 to 19 | ae0794a | No violation; the slowest transfers took 1,654 and 1,682 ms |
| The 5 planted bugs | 6a0ac2b | All caught |
| `check-promises --epoch-ms 1500 --load-rate 20 --upgrade-from` 0.2.0 | 8aedb6b | Failed. At a load average of up to 310, 2 of 36 payments took 3.02 and 3.28 epochs. The check also expected the error format of 0.1.0, which is corrected. Nothing else was violated |
| `cargo deny check licenses bans sources` | 6a0ac2b | Passed. The advisory database was not reachable |
| The record of a model that tested the core | 8aedb6b | Of 223 promises, 128 held, 2 were broken by [opposite clock errors](bugs/consensus.md#tolerated-clock-errors-made-settlement-late), and 93 were not covered |
