# Speed of payroll, `serve` and a light `send`

The target: a payroll of 10,000 and `wallet serve` are at most 10% slower than at e832dc8. Invoices missed it in the first two
series, and meet it in the third. A light `send` should return within 1.5 s; on an idle network it takes 1.9 s.

## Method

The two builds alternated on a virtual machine with 32 AMD EPYC cores, without IFMA, that ran nothing else. There was no warm-up,
and each run had a new devnet on disk. Steal time is how long the virtual CPUs waited for the host during a run, in total.

```text
shardnote devnet up --dir net --shards 2 --gateways 4 --epoch-ms 1000
shardnote-bench payroll --dir net --count 10000
scripts/benchmark_serve.py shardnote --dir net --notes 1
scripts/benchmark_serve.py shardnote --dir net --notes 50
shardnote devnet down --dir net
shardnote-bench load --shards 2 --rate 625 --seconds 20    # first series only
```

The script turns background sweeps off, so that the final balances are exact. Its 1,000 invoices take only 1 or 2 s, and the
Python client may limit their rate. Every payroll had 716 transactions, and no run had a violation or a wrong balance.

## First series

| Build | Steal time, s | Payroll, s | Payments/s from 1, 50 notes | Invoices/s | `load` p50, p99, ms | Cores of shards, zones, root, gateway |
|---|---|---|---|---|---|---|
| e832dc8 | 813 | 58.4 | 2.82, 4.11 | 830, 567 | 416, 1,526 | 11.66, 2.01, 0.91, 0.29 |
| 3c0801e | 727 | 58.4 | 2.75, 3.55 | 508, 474 | 120, 679 | 11.92, 2.06, 0.64, 0.56 |
| e832dc8 | 98 | 49.7 | 5.09, 8.38 | 1,115, 1,051 | 194, 843 | 11.90, 2.09, 0.73, 0.33 |
| 3c0801e | 770 | 67.4 | 3.18, 4.84 | 517, 510 | 136, 701 | 12.14, 2.25, 0.70, 0.54 |
| e832dc8 | 94 | 50.9 | 4.99, 8.42 | 939, 1,151 | 123, 695 | 12.31, 2.06, 0.68, 0.38 |
| 3c0801e | 107 | 51.7 | 4.87, 8.65 | 711, 775 | 102, 644 | 11.61, 1.93, 0.60, 0.58 |

The median payroll took 15% longer, but the host was contended in two runs of 3c0801e and one of e832dc8, so the medians are not
comparable. In the runs with little steal time only invoices differ, by about 30%. The gateway's extra 0.2 cores were not examined.

## Invoices

Reading the code, without a profile, showed two new costs for each invoice, both under the lock of the database connection:

- A WAL checkpoint, which ensures that a copy of `wallet.sqlite` has every request. Dropping it would lose that guarantee. Instead,
  a caller now skips its checkpoint if another one has run since its commit, so concurrent invoices share one.
- A derivation of the default address, which the request's own address then replaced. It is now cached.

90b3e0f has both changes. They were not measured separately.

## Second series

It compares the released executables with f362da1 plus the change of 90b3e0f.

| Build | Steal time, s | Payroll, s | Payments/s from 1, 50 notes | Invoices/s |
|---|---|---|---|---|
| e832dc8 | 7 | 48.7 | 5.22, 7.98 | 1,194, 1,075 |
| Changed | 6 | 48.0 | 4.76, 8.45 | 954, 1,067 |
| e832dc8 | 1 | 45.8 | 5.29, 8.15 | 1,200, 1,293 |
| Changed | 6 | 48.7 | 5.30, 9.14 | 1,003, 929 |
| e832dc8 | 2 | 45.9 | 5.28, 7.77 | 1,204, 1,255 |
| Changed | 4 | 46.4 | 5.31, 8.38 | 1,066, 1,004 |

At the median, the payroll takes 5% longer, payment rates are equal and 6% higher, and the invoice rate is 17% lower.

## Third series: one commit for concurrent invoices

`perf` put 55% of the server's CPU in the kernel, and `strace` counted 3,620 calls of `fsync` for 3,000 invoices. Now one caller
commits and checkpoints all queued invoices, which replaces the shared checkpoints. That left 401 calls. On a loaded machine, the
server's CPU for an invoice fell from 1.2 to 0.5 ms, and the rate rose from 245 to 800 a second.

| Build | Steal time, s | Payroll, s | Payments/s from 1, 50 notes | Invoices/s |
|---|---|---|---|---|
| e832dc8 | 3 | 46.3 | 5.23, 8.17 | 1,288, 1,189 |
| 1c8a85d | 6 | 48.3 | 5.48, 8.69 | 1,250, 1,091 |
| e832dc8 | 12 | 50.6 | 5.14, 8.46 | 1,135, 1,188 |
| 1c8a85d | 5 | 47.4 | 5.23, 8.33 | 953, 1,144 |
| e832dc8 | 1,042 | 80.3 | 2.75, 5.45 | 987, 1,087 |
| 1c8a85d | 602 | 68.9 | 3.57, 5.49 | 1,033, 1,104 |

The median invoice rate is 6% lower, which is within the ranges. It hardly fell on the contended host, so the Python client
probably limits it.

## A light `send`

A payment takes 4 round trips (TCP, TLS, `GetSpendContext` and `SubmitAndFollow`), no sync, and 10 calls of `fsync`, 5 of them
before it submits. Its steps ran one after another: Argon2, the network file, the connection, the context, the key and the proof.

| Change | Gain by itself, on a machine with a load average near 100 |
|---|---|
| Argon2's 4 lanes run in parallel, beside the parsing of the network file | Opening took 420 instead of 459 ms, and 363 instead of 461 with 64 shards; both are noisy |
| The system's certificate authorities are read once, not for each `https` URL | 45 to 95 ms of CPU with 10 URLs. A devnet has none, so the figures below lack it |
| The proving key loads during the first request | From the start of proving to the submission, 314 instead of 381 ms |
| The wallet connects during Argon2, to the entry gateway's cached URL | Proving starts at 485 instead of 550 ms. It costs one `ListChainTips` |

`scripts/benchmark_send.py shardnote --dir net --payments 8` then alternated 1c8a85d with a build that has these steps in sequence,
in the three runs above. The round trip was 50 ms, and the proofs were real. Each figure is the median of one run, in ms.

| Build | `request` exits | Proving starts | Submitted | Saved | Decided | `send` exits |
|---|---|---|---|---|---|---|
| In sequence | 304, 299, 317 | 286, 282, 305 | 496, 483, 556 | 580, 563, 646 | 1,082, 1,065, 1,145 | 2,091, 2,071, 2,148 |
| 1c8a85d | 192, 207, 212 | 191, 204, 202 | 370, 392, 438 | 457, 479, 528 | 936, 987, 848 | 1,943, 1,990, 1,848 |

Proving now starts 50 ms after its bound of 3 round trips. Of the rest, 1.5 s are two waits for the root of an idle network: half an
epoch for a batch to mix (SEAL-1), and one epoch for the heartbeat seal that shows the mints. Only the ledger can shorten them,
because asking for the destination's own block would reveal it.

Not tried: huge pages for Argon2, whose calling thread zeroes 64 MiB first, and omitting the 2 syncs of the cursor and the reservation.
