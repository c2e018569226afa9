# Speed of payroll and `serve` after payment locks and tills

The target: a payroll of 10,000 and `wallet serve` are at most 10% slower than at e832dc8. Payroll and payments meet it. Invoices
miss it, with a rate that is 17% lower.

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

Not tried: one commit for concurrent invoices, and decoding the sync cursor once for each invoice instead of several times.
