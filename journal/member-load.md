# Measuring the member path

## Problem

No tool measured a payment from Pay to the payee's certified `paid`, or what it costs gateways. The goal was a generator that offers 20,000
payments/s, with 600,000 waiting payees, from about 400 cores. That is 20 core-ms for a payment.

## Design

This is the first design. [Storeless wallets](#storeless-wallets) and [shared shards](#more-generators-than-shards) have since extended it.

- Each payment runs the production wallet core on SQLite in memory, over TLS with a chain of two P-256 certificates. Only the proof is simulated.
- Wallets share no connection or TLS ticket. They were meant to share no verified certificate either, but the cache of verified signatures belongs to the process.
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

## Storeless wallets

The peak needs 20,000 payments/s and 600,000 open waits from about 64 machines of 8 virtual cores. A production payment cost the generator 43 core-ms on one
machine, and 54 to 74 on those virtual machines, so all of them together could offer about 5,000/s when saturated. The goal for a cheaper client was 5 core-ms and 100 KB.

### What a payment must cost

Gateways see two full TLS handshakes, 3 HPKE keys, one real transaction and about 100 messages, so no client can omit these. From the profile of the second
version below: 2.0 core-ms of curve operations and Poseidon, most of it for the transaction, and 1.5 in the kernel. We take 3.5 core-ms as the floor.

### Options

| Option | Verdict |
|---|---|
| Only make the production wallet cheaper | It helps phones too, but even 15 core-ms would need 300 cores at full use, and waits arrive in bursts |
| Replay recorded bytes | It finds no payment, so it cannot count a miss, and it makes no failover. The failovers turned out to be the load that matters |
| Open many waits on one connection | The gateways would lose the handshakes, descriptors and small writes, which are a large part of their cost |
| A wallet of the product's own parts, without verification and database | Chosen. It is `light_wallet::storeless`, behind a feature, and uses the operator pool, the stream, the pacer, the lag checks and the record reader |

A storeless wallet has real keys and a database that is created on first use. So where a wallet falls back to a complete sync, it runs the production one.
Its payer spends a note of the ordinary workload, which the checker already follows. That removed the funding and the first syncs of all but the few production payers.

### Measurements

`load --rate 200 --member-rate 150 --production-percent 4 --seconds 30` on 2 shards with 5 gateways, with simulated proofs. The generator had 3 cores of its own, on a machine whose
other cores compiled. Each row is one run, so the two steps of the last row were not separated. The core-ms of a storeless payment are the samples of its threads.

| Version | Core-ms of one payment | Added by the mean payment, with syncs | Generator's peak memory | Bytes: production; storeless |
|---|---|---|---|---|
| Production wallets only, at 40/s on 5 cores | | 42.8 | 1,514 MB for 1,200 waits | 249,025 |
| Storeless, on the production transport and one runtime | 9.6 | 10.9 | 1,015 MB for 4,500 waits | 248,338; 252,525, rounded up to 2 digits |
| HTTP/2 directly, no certificate check, one thread for each runtime | 7.1 | 8.2 | 702 MB for 4,500 waits | 193,577; 193,740 |

The last row also has the product's move from 2 slots to 1 and to jemalloc. By symbol, the allocator saved 0.6 core-ms, the certificates 0.5, the channel's layers 0.6, and
the kernel's wake-ups 0.6. **The goal of 5 core-ms is missed.** Above the floor are HTTP/2 and TLS records (0.7), the runtime and nested futures (0.9), copies, and the wallet's own code.
No symbol has 5%: each message touches cold memory in five layers. Only an own HTTP/2 client would remove much, and then it would no longer behave like the product's.

A second run of the last version had 250 payments/s and no production wallet, on cores that a compiler shared. A payment took 7.15 core-ms, and added 6.3 to the ordinary transfer that it replaces.
The whole process peaked at 826 MB for 7,500 waits, or 110 KB each, and about 90 KB without the fixed state. A daily sync took 35 core-ms on this small ledger, or 0.8 for each payment, so we left
the syncs with the production wallet.

With both fixes below and the product's later changes, one run at 250 payments/s and 2% production wallets added 5.5 core-ms for each payment, without a failure. Its cores were not exclusive.
Storeless payers lagged by 130 ms at p99, and production payers by 20 ms, so only the production wallets' latencies should be quoted.

On 32 generators at 5,000 payments/s with 10% production wallets, a payment added 17 core-ms. That build had the bug below. The two kinds agreed while the gateways degraded:

| | Production | Storeless |
|---|---|---|
| `paid`, p50 and p99 | 1,070 and 9,940 ms | 1,100 and 11,000 ms |
| Mean bytes | 237,680 | 240,849 |
| Waits that missed their payment | 0.12% | 0.13% |

`tests/light_wallet/storeless.rs` compares the operator, method and size of every request of both kinds, under 5 faults of 3 operators and an outage of the root.

### What went wrong

- The payee [counted a payment twice](bugs/storeless-payee-counts-twice.md).
- Its first copy of the lag checks soon missed a change of the product, so both now share `wait/lag.rs`.
- The comparison of requests found that two pauses of 10 and 100 ms, which looked invisible, decide whether a fence precedes a failover.
- After an outage of the root, storeless payers were refused for 3 s longer. A production payer checks the lag again at Pay, and now both do.

It still differs in rare paths. It reads no stream during a fallback sync, does not wait for a gateway whose checkpoint is older than its own, sends no keepalive ping,
and learns that its transaction has expired only from the step's timeout. It needs an epoch of at least 1 s, because it makes no periodic sync.

## More generators than shards

A limit of 20,000 descriptors allows a generator about 500 payments/s, so 16 shards need up to 4 generators each. Assigning transactions by their id would multiply the cost of
building them. Instead each generator has its own funder and notes, and its checker counts the transactions that it does not know. `merge` then requires that
the generators together know every transaction of the measured period. Nullifiers, clear totals and trees are still checked for the whole shard by each of them.

## The collapse at 100 payments/s

On release 0.4.0, `--rate 625 --member-rate 100` collapsed on 32 cores after 25 s, with idle cores and payers that lagged by 6 s. With the same release at `--rate 400 --member-rate 100`, and 4 cores
for the nodes, 3 for the gateways and 5 for the generator, one run did not: `paid` had a p99 of 989 ms with 3,000 open waits, and the gateways used 1.9 cores. So that many waits do not overload
the gateways, and a late payer can only be the generator's fault or a late invoice.

SQLite had 14% of the samples of the wallets' threads, and it counts every allocation under one mutex for the whole process. A small C program with the bundled library, and one
database in memory for each thread, ran these thousands of write transactions per second in two runs, on 8 cores that a compiler shared:

| Threads | With the statistics | Without |
|---|---|---|
| 1 | 713, 771 | 916, 927 |
| 4 | 402, 407 | 2,291, 1,438 |
| 8 | 320, 215 | 2,445, 1,555 |

More threads do less in all, and leave cores idle, which fits a collapse on 32 cores and none on 5. `load` now turns the statistics off. We had no 32 free cores to repeat the original run, so
this is the probable cause and not a proven one. We first suspected the end of the first waits, which is also at second 25; that is just when their number peaks.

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

Wallets share no connection or TLS ticket. About 4 of their transactions per second are checked against the real circuit.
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
