# Measuring the member path

The load generator never read as a wallet does, so it hid what members cost the gateways. Proofs were simulated, except those of the
wallet processes. Every figure is from one run of a build at optimization level 2, without TLS.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| What acts as a wallet? | The production core on SQLite in memory, about 400 KB for each | A lean client on the query library would miss what the wallet adds. The first run showed 515 KB for a wait of checks, against the prototype's 329 KB |
| Who is paid? | A new wallet for each invoice, which then pays once | A fixed population needs 60,000 wallets before the start, on all shards for each generator |
| Which CPU time belongs to the ledger? | That of 10 s of full load before the first invoice | Timers in the gateway miss the kernel and the connection tasks. With the baseline, windows that are built on request count against the payments, so the figure errs upward |
| Which tables do daily syncs read? | The run's own day, at most 5.5 million outputs after a wallet's first sync | A closed day needs 2.2 million backdated blocks, about 33 GB on each gateway. A second server would not compete with the waits. The price: these are complete syncs, of about 1.3 MB instead of 0.57, and the tables are a full day's only after 138 s at the peak |

## Runs

All on 8 shards in four sites, with one 8-core gateway for each of 5 operators.

| Commit | Transfers/s, and of members | Result |
|---|---|---|
| 65e7cab | 20,000, 400 | The gateways were saturated within 30 s. Their tables fell over 5 s behind, waits ended as `attested`, and from 65 s payments timed out too. They used 17 to 20 GB. Tag recovery took about a quarter of the CPU, and zeroing new memory up to a fifth. The generators did not end, so there is no report |
| 1f25963 | 2,500, 250, a site cut off for 60 s | No violation; the slowest transfer took 1,919 ms. The figures of the wallet processes are in `docs/performance.md`. Those of the wallets in memory were spoiled by the second fault below: 5,488 of 40,000 waits started so late that they timed out. The two generators that mostly kept up had a payee p99 of 0.99 to 1.49 s in the windows before the outage, 4.0 s in its first window and 2.1 to 2.5 s after that. Single payees saw their payment only at the final check |
| 1f25963 | 5,000, 500 | Spoiled likewise. The gateways used 3.8 cores each, and 19 waits ended as `attested` |

With 8 shards a page has 8 times the outputs of one at full size, so rebuilding the open page cost more in the first run than it would there.

## Faults of the generator

- It encrypted each wallet's keys with the minimal Argon2 cost. Even that waits for a thread pool, which blocked the runtime's threads.
  Without it, the median lag of a payer on a busy machine fell from 31 s to 7 ms.
- Its schedule slept once for each payment, also when late. An empty sleep waits for the runtime's timer, so a busy generator started about
  65 payments a second and had idle cores. The first guess, SQLite's global mutex, did not fit: the ledger's latencies, which the same
  runtime measures, stayed normal.
- It waited for every wallet without a timeout, so it never ended against overloaded gateways.

## A full day's bytes

A real wallet took 568,753 bytes for a normal day, against 563 KB for the hand-written queries that it replaces in that figure. A payday
took 1,633,487 bytes, which misses the target of 1.5 MB. By calculation its note rows just exceed two spans, and each span costs an answer of
131 KB. Two options were not built. The largest span whose request fits 2 MiB gives 1.50 MB. One small query across three spans gives 1.37 MB,
but triples the duration of a pass, which the wallet's timeout would have to allow.
