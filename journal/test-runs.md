# Test runs of 0.1.0

These runs predate the nodes and wallets of 0.2.0.

One run each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Every node verified every proof. Unless stated
otherwise the commit is ef9b21c, and the network has 4 shards and 2 zones (70 nodes) and a 1 s epoch.

## Demo

At 8049ef2, with 2 shards and 1 zone; the build is not included.

| Command | Epoch | Time |
|---|---|---|
| `shardnote demo` | 1 s | 24 s |
| `taskset -c 0,1 shardnote demo` | 4 s | 92 s |

## Packaging and older CPUs

At 4b3f9d2, on a busy machine. `cargo install --locked --git URL shardnote` and `scripts/build-release` each give an executable that
completes `shardnote demo` outside the checkout. `nm` shows no symbol of the simulator, the benchmarks or a `testing` module in either.

The installed executable, built on a CPU with AVX-512, also ran under `qemu-x86_64 -cpu MODEL` against a native devnet with a 2 s
epoch. One node of the payer's shard was emulated and 3 others were stopped, so the payment's certificate needed its vote.

| Model | Lacks | Node | Cross-shard `wallet send` | Payee's `wallet balance` | `audit` |
|---|---|---|---|---|---|
| Haswell | AVX-512, ADX | Votes | Settled | Correct | Passes |
| Nehalem | Also AVX, BMI2, AES-NI | Votes | Settled | Correct | Passes |

Under QEMU 7.2 a node's synced `pwritev2` fails with `EOPNOTSUPP`, so the emulated nodes preloaded a library that replaces it with
`pwritev` and `fsync`.

## Idle network

`shardnote-bench latency` makes 50 payments of each kind with real proofs, one at a time. A payment is settled when the payee's
wallet has verified the block that makes it spendable.

| Payment | From | To | Median | Maximum | Limit |
|---|---|---|---|---|---|
| Same shard | Submission | Saved | 32 ms | 79 ms | 500 ms |
| Cross-shard | Submission | Settled | 559 ms | 641 ms | 3,000 ms |
| Cross-shard | Start of proving | Settled | 666 ms | 887 ms | |

`taskset -c 4-7 shardnote wallet send`, from the start of the process until the payee's `wallet watch` prints the note, took a median
of 1,270 ms and at most 1,780 ms in 30 cross-shard payments (b2f06c2, 2 shards, other benchmarks on other cores).

## Floods

`shardnote-bench flood` starts 1 shard on loopback with 20 honest transfers/s and simulated proofs, and sends 11 floods. The gateway
and the nodes get invalid proofs over 256 connections each, and over 20 connections repeats of a saved transaction and malformed
and 4 MiB requests. Every port gets random bytes. It fails on an accepted invalid transaction, an unanswered request, an exceeded
budget of invalid proofs, 256 MiB of memory growth or a violation of the history. With `--seconds 3 --request-count 200000
--epoch-ms 1000`, at a load average of 85:

| Hostile requests | Answered within | Honest payments | Peak memory, before and after |
|---|---|---|---|
| 142,855 | 727 ms; p99 of each flood at most 490 ms | All 720 settled, within 674 ms, and none was refused | Gateway 22 and 128 MiB; shard node 38 and 80 MiB |

## Fuzzing

Each decoder gets mutations of valid inputs, and what decodes goes through the checks that follow it. An input may allocate 4 MiB
plus 64 times its size.

| Command | Targets | Inputs | Failures |
|---|---|---|---|
| `SHARDNOTE_FUZZ_SCALE=10 SHARDNOTE_FUZZ_SEED=1 cargo test --release --workspace --test fuzz`, at a576d9f | 74, with seeded mutations | 1.08 million | 0 |
| `fuzz/run -max_total_time=400 -fork=3`, at 8049ef2 | 25 of the protocol, ledger, proof and payroll crates, under libFuzzer | 890,000 | 0 |

## Faults under load

1,000 transfers/s, 40% cross-shard, with simulated proofs, beside wallets with real proofs. [faults.md](../docs/faults.md) describes the
command, and the schedules are in `crates/faults/schedules/`.

| `shardnote-bench faults` | Faults | Transfers | Outcome | Violations |
|---|---|---|---|---|
| `--schedule leader-kills.toml` | 11 rounds that each kill all 7 leaders, down to 7 nodes in every committee | 85,000 | All settled. Cross-shard p99 857 ms, maximum 1,024 ms | 0 |
| `--schedule partitions.toml` | A shard, a zone and the root each cut off for 5, 10 and 16 epochs; 2 one-way cuts | 245,000 | 230,358 settled and 14,642 refunded. Same-shard maximum 859 ms | 0 |
| `--schedule clock-steps.toml` | 2 clock steps | 43,000 | All settled | 0 |
| `--seed 1 --seconds 240` | 244 of all 11 kinds | 240,000 | 232,103 settled, 5,196 refunded, 2,701 refused as overloaded | 0 |

In the random run, the wallet flows paid 1,060 wages, 57 invoices and 45 light-wallet payments while their commands were killed 165
times. The runs keep 19 to 22 cores busy, so other work on the machine causes real `settlement_time` violations.

The slowest transfer of `leader-kills.toml` in each 5 s window, in ms, by source shard. Leaders are killed at the start of each
marked window, and every committee has 7 nodes for 3 s from 40, 50 and 60 s, and from 70 s on.

| From | Kills | Shard 0 | Shard 1 | Shard 2 | Shard 3 |
|---|---|---|---|---|---|
| 0 s |  | 1,024 | 971 | 1,010 | 978 |
| 5 s | yes | 924 | 873 | 880 | 858 |
| 10 s | yes | 968 | 910 | 968 | 952 |
| 15 s | yes | 992 | 993 | 984 | 953 |
| 20 s | yes | 825 | 913 | 838 | 836 |
| 25 s | yes | 894 | 868 | 880 | 855 |
| 30 s | yes | 856 | 876 | 904 | 867 |
| 35 s | yes | 752 | 758 | 768 | 747 |
| 40 s | yes | 820 | 803 | 805 | 816 |
| 45 s |  | 723 | 724 | 776 | 770 |
| 50 s | yes | 774 | 729 | 702 | 689 |
| 55 s |  | 820 | 707 | 805 | 775 |
| 60 s | yes | 775 | 775 | 779 | 714 |
| 65 s |  | 812 | 827 | 750 | 805 |
| 70 s | yes | 684 | 693 | 679 | 685 |
| 75 s |  | 720 | 694 | 707 | 708 |
| 80 s |  | 698 | 688 | 712 | 659 |

## Power loss

At 98b66b7, 70 nodes ran on 10 machines in three sites, one node of each committee on each, under 1,000 transfers/s for 80 s. Three
machines lost power, which dropped their unsynced writes, and restarted; then all ten did. The generator was told of the second outage
with `--outage`. No saved transfer was lost, no store was found corrupt, and the checker found no violation: 79,839 transfers
settled, and 161 were refused as overloaded just after the restart.
