# Measuring the member path

## Problem

No tool measured a payment from Pay to the payee's certified `paid`, or what it costs gateways. The goal was a generator that offers 20,000
payments/s, with 600,000 waiting payees, from about 400 cores. That is 20 core-ms for a payment.

## Design

- Each payment runs the production wallet core on SQLite in memory, over TLS with a chain of two P-256 certificates. Only the proof is simulated.
- Wallets share no connection, TLS ticket or verified certificate.
- Latencies start at Pay. The payer opens its wallet 2 s earlier, and `payee_with_proving_p99_ms` adds the time that this hides.
- Gateway CPU comes from `cpu_seconds_total` of every process of every operator, so it also works across hosts.
- A generator owns whole shards, because its checker must know every opening of them. With one shard for each of 64 generators, no payee would spend a
  cross-shard note. So the script uses 48 generators, 16 of them with two shards, and gives all the same member rate.

## Baseline: the wait before certified records

`load --shards 2 --rate 200 --member-rate 10 --seconds 10 --epoch-ms 1000 --proving-delay-ms 350`, with 8 cores for nodes, 5 for gateways and 3 for the
generator, in memory-backed directories, at optimization level 2. Three runs, with simulated proofs:

| Payee p99 | Payer p99 | Gateway core-ms | Bytes; the payer's | Generator core-ms |
|---|---|---|---|---|
| 1,790, 1,840, 1,770 ms | 1,030, 1,060, 1,050 ms | 670, 728, 676 | 1.9 MB; 31 KB | 310, 334, 319 |

## The generator's cost with certified records

[deferred-checkpoints.md](deferred-checkpoints.md) has replaced this design. Its certificates had P-384 keys, not the P-256 keys that we assumed.

The target is missed. A waiting wallet verifies and stores about 75 checkpoints, so that its next request cannot show which of them held its payment.
One profile, which also had a final sync for each wait, gave Poseidon 39%, Ed25519 17%, allocation and copying 9%, the kernel 6%, SQLite 6% and TLS 3%.

The floor of that design is 75 times 38 hashes of 8.6 µs and 7 signatures of 25 µs, or 38 core-ms (derived). That alone needs 750 cores at the peak.

| Change | Result |
|---|---|
| A frontier keeps its computed root. The wallet hashed both trees twice for each update | Derived: 2,850 hashes less, or 25 core-ms. One unsaturated pair: 206 to 170 core-ms. Saturated runs, whose wallets fell behind: 155, 117 and 101 before, 107 and 103 after. The gain is not established |
| Each wallet copies an empty database instead of running 12 migrations | Not measured by itself |
| A wallet builds a channel only for the gateways that it calls | Not measured by itself |

The unsaturated pair used the baseline's command with 5, 4 and 7 cores, which compilers shared. At 10 payments/s, the generator's figure includes 4 circuit
checks a second, and the gateways' includes their fixed cost of records. Both runs precede the fix of a wallet's extra spend contexts.

| One run each | Payee p50, p99 | Gateway core-ms | Bytes; the payer's | Generator core-ms |
|---|---|---|---|---|
| Certified records | 821, 1,270 ms | 120 | 486 KB; 31 KB | 206 |
| And the kept root | 688, 1,140 ms | 118 | 454 KB; 31 KB | 170 |

At 20 payments/s on 3 shared cores, the generator was saturated and the payee's p99 was 4 to 10 s. That first looked like a slow gateway, but the nodes'
stages were normal, and the generator's threads waited longer for a core than they ran.

| Rejected | Reason |
|---|---|
| Sharing verified certificates and roots between the generator's wallets | It would remove over half of the cost, but the wallets would no longer make the production checks, and the payee's time would lack them |
| A payee that only reads records, without a store | The same |
| Verifying and storing only the updates with a record, in the product | A wallet that is killed, or that pays from another process, would show the seal of its payment in its next request |

All waits receive an update at the same moment, so a generator works in bursts. At a utilization u, a payee can wait u times 400 ms for the generator
itself. `payer_lag_ms` shows that delay, and a latency needs a generator that is far from saturation.

## The comparison of paid and unpaid waits

Real processes never repeat a transcript, so equality cannot be the test. A feature differs if one threshold separates 6 paid from 16 unpaid waits, which
noise does for 1 in 37,000 features. On the earlier wait, none of 36 features differed, and the wallets that closed early differed in most.

## Details as of release 0.4.0

```sh
shardnote-bench load --shards 2 --rate 500 --member-rate 50 --wallet-pairs 4 --seconds 60 --json
```

With `--member-rate R`, light wallets make R of the `--rate` transfers per second, or all of them without `--rate`. They run the
production wallet core on databases in memory, and only their proofs are simulated. A new network then has 5 operators, whose gateways serve TLS.
`--serving-processes N` runs each operator's roles apart, with the options of `devnet up`.

1. A new wallet connects, creates an invoice and waits for a whole 30 s.
2. After 2 to 3 s, the payer opens its wallet and a new connection. It proves while the confirmation is shown, for 2 s.
3. The payer presses Pay. Latencies start at this due time, also if the proof or the generator is late.
4. The checker compares what the payee shows with the ledger. The payee then becomes the next payer of its shard, and spends that note.

Wallets share no connection, TLS ticket or verified certificate. About 4 of their transactions per second are checked against the real circuit.
Unmeasured load runs for 17 s before the first payment and 25 s after the last, so that every wait reads full tables.

For every 43 payments, another wallet runs a complete sync, as 40 million daily syncs would beside 20,000 payments/s. Its first sync
reads all of the current day, and it syncs again after each 5.5 million outputs, which are a normal day and 138 s at the peak. On a
smaller ledger the syncs are cheaper than in production, unless an earlier run has filled it.

`--wallet-pairs N` adds pairs of `shardnote wallet` processes with real proofs. Every 35 s, the payee runs `request --wait`, the payer
runs `send`, and the payee then sends everything back. At the end, both must show the exact `balance`. Both wallets of a pair are on
the shards of one generator, so cross-shard pairs need two shards for each generator.

| Key | Meaning |
|---|---|
| `payer_p99_ms` | From Pay until the payer's call returns `settled` |
| `payee_p99_ms` | From Pay until the payee shows a certified `paid` |
| `payee_with_proving_p99_ms` | The same, plus the time in which the payer connected and proved before Pay |
| `wallet_bytes_per_payment` | The mean TCP payload of payer and payee in both directions, with TLS |
| `gateway_cpu_ms_per_payment` | The CPU of all operators' processes, ingest included. What they used before the first invoice is divided by all transfers, and the rest, syncs included, by the member payments |
| `member_path.cpu` | For each gateway role and the generator: the cores before the first invoice and in the busiest 5 s, and the core-ms that a payment adds |
| `member_path.distributions` | Percentiles of the latencies and bytes, and of the figures below |
| `member_path.failures` | The failed steps. Each is also a violation, so the command exits with 1. A failed payment counts as infinite |
| `member_path.counts` | The checked payee views, balances and witnesses, the generators' memory, and the CPU samples that no gateway answered |
| `member_path.windows`, `outside_outage`, `during_outage` | The first five keys for each 5 s of due times, and for the windows without and with an `--outage`. Waits accumulate for 30 s, so the first windows show too little CPU |

| Figure in `distributions` | What is measured |
|---|---|
| `invoice_ms`, `preparation_ms` | Creating a wallet and its invoice; the payer's time from opening its wallet until it has the proof |
| `payer_lag_ms` | How late the payer opened its wallet. A large value means a late invoice, or a generator that is short of CPU |
| `payer_certified_ms` | From Pay until the payer has the root's certified decision. `settled` also waits until every healthy shard has reported its mint |
| `payer_bytes`, `sync_ms`, `sync_bytes` | The payer's share of the bytes; a daily sync |
| `process_send_ms`, `process_payee_ms` | From the start of a pair's `send` until its exit, and until the payee prints `paid` |
| `process_spend_ms` | The payee's own `send` |

Values are rounded up to 3 digits. `--outage none:60:120` declares an outage that leaves every committee healthy, such as that of a site with 3 seats
and one operator; every transfer must then still settle within 3 epochs. Each waiting payee takes a file descriptor of the generator and of its gateway.

A member payment costs the generator about 40 core-ms, measured at 30 payments/s and opt-level 2 on saturated shared cores, and each waiting payee about 0.8 MB.
All waits get an update at the same moment, so a timer spreads the work of those that are already paid. Give the generator at least twice its mean need, and
discard a run with a large `payer_lag_ms`.
