# The cost of a member payment in the wallet

The target was 15 core-ms for a payee's invoice and wait of 30 s and a payer's payment, without the proof. **It is missed: they cost 40 to 50, and no gain in CPU time is established.** A waiting
wallet needs less memory, and a wait has one slot again.

## Method

`load --shards 2 --rate 40 --member-rate 30 --seconds 15 --epoch-ms 1000`, with simulated proofs, on 8 virtual cores of an Intel Xeon with IFMA, 2 of them for
the generator. The figure is the CPU time of its `wallets` threads for each of 450 payments. Compilers ran beside it at a load average of 100 to 260. They shared
its caches, and in the first pair of runs its cores. The checker's thread, whose work is constant, took 17 to 26 core-ms, so **no difference below 25% is
established**. Each build has only 2 or 3 runs.

## Where the time goes

One profile after the changes below, before jemalloc, in core-ms. No function outside Poseidon has 2.5.

| Work | Measured | Floor, derived |
|---|---|---|
| Poseidon: the groups of 75 updates, the two roots of about 9 checkpoints, and paths | 7.6 | 7, for about 800 hashes of 8.6 µs |
| SQLite: 5 statements for each update, 14 polls, and the payment | 6.1 | 2, for 100 commits |
| Preparing statements, and the schema | 2.2 | The same in each new process |
| `malloc`, and copying | 5.5 | 0 |
| The wallet's own code, encodings and timers | 7.7 | 1 |
| X25519, secp256k1 and P-256 | 3.6 | 2.5 |
| TLS, HTTP/2 and system calls | 5.3 | 2, for 75 wake-ups and 2 connections |
| The machine's interrupts | 2.3 | 0 |
| Ed25519, which is already batched | Under 0.5 | 2, for 12 certificates |

The last row is too low for a phone: the signature cache belongs to the process, so the generator's wallets share it. The floors add up to 19, which is above the target.
An update takes about 300 µs. We attribute much of that to cache misses, because trivial functions such as `sqlite3_bind_parameter_count` are visible in the profile;
the machine has no counters to confirm it. Only fewer updates would remove that.

## Changes

| Change | Its own gain |
|---|---|
| One slot for a new invoice | 218 to 177 KB for a payment, in one run each at 25 payments/s |
| Boxing the rare branches of a poll, whose future held two syncs | From 210 KB for each waiting wallet; the generator's peak fell from 916 and 920 MiB to 802, 797 and 785. `poll_request` fell from 0.52 to 0.03 core-ms |
| A record's path ends at the frontier instead of the root | 38 hashes less: 0.59 to 0.03 core-ms |
| The unchecked checkpoint is shared instead of copied | 0.36 to 0.28 core-ms in `Frontier::clone` |
| Operators open a query key with aws-lc and a prepared key | 103, 110 and 82 µs became 47, 45 and 31, alternating in `measure_key_opening` |

| Build | Core-ms of the wallets, with the checker's in brackets | Peak MiB |
|---|---|---|
| c4b2e562 | 57 (21) with failovers, 40 (18) | 950, 902 |
| One slot | 40 (20), 45 (20), and a run that stalled for 29 s and had failed waits | 916, 920 |
| And the next three changes | 41 (20), 43 (19), 50 (25) | 802, 797, 785 |
| 8717e2aa, with jemalloc, built incrementally | 51 (26), 48 (22) | 578, 592 |

The rest of a waiting wallet is mostly SQLite: about 140 KB of pages, as much of prepared statements, 50 KB of deferred checkpoints and 90 KB of schema and lookaside.

| Rejected | Reason |
|---|---|
| Skipping the groups after the last note without a statement for each | Built in 8717e2aa, and removed: 0.51 core-ms before, 0.68 after |
| Pausing until the tick only after the next message has arrived, which saves a wake-up | Reading a message can fetch a key change, so a gateway could time the work on a record |
| The gateway sends the groups' hashes | They would be verified only above notes, so a false one would affect only a paid wallet |
| Hashing both roots in one kernel | The kernel is limited by its multiplier, not by latency, and the parallel one needs 4 hashes |
| Hashing the groups of 25 updates in 8 lanes, at each check | Not built. It would save about 2 core-ms, only with IFMA, and change the stored format |

## The payer's round trips

Three precede the confirmation: TCP, TLS 1.3 and `GetSpendContext`. After Pay there is one, `SubmitAndFollow` on the same connection, whose events are pushed.
They take 16 KB with 2 shards. `settled` follows the certified decision by about 340 ms, because rule PRIV-3 waits for every shard's reported mint. We changed none of it.

## The check for a move

A light wallet must not issue a request after another device has moved it. A complete sync showed that, at a cost that grew with the
shard's unminted traffic. A move looks like any transaction, so whoever looks for it privately must cover every output since the last look.

| Option | Verdict |
|---|---|
| Ask the gateway whether the head's nullifier is spent | Rejected, although it is the only constant cost. It links each invoice to the wallet's next transaction, from any device and address |
| The moving device leaves a notice at the gateways | Rejected. It shows the move, and gateways would store what anyone sends |
| Show the invoice first, and sync beside the wait | Rejected. The invoice is the wrong answer |
| Look up only the tag of the next head | Chosen. One slot for each day, instead of 256 lookups for each day and 16 note rows |
| Do that before every invoice, also in a running wallet | Rejected; it is commit e0dad364 |

No private check is independent of the time since the last sync. This one grows by one query for each day, of which 8 run at once.

The last option makes `running_light_copy_issues_no_invoice_just_after_a_move` pass. In one run, the median time to an invoice rose from 9 to 281 ms, and the CPU stayed
within the noise. At the peak, each invoice would also download a tail of about 250 outputs and recover their keys, and sync processes would answer 20,000 probes a
second beside 2,778 syncs (derived). So the web wallet and `serve` still learn of a move by their next sync, and that bug stays open.

## The second slot

The wait of a new invoice had a second slot for a payer whose counter is 1, because it has paid another device's invoice with the same tag
key on that day. That doubled the passes and the records of every wait.

| Option | Verdict |
|---|---|
| One selection for both keys | Impossible. The answer for an absent key is pseudorandom, so it would mask the other record |
| The payer starts each invoice at counter 0 | Rejected. Its two payments become publicly linkable, and earlier releases still use counter 1 |
| A second slot only in a wallet with several devices | Impossible. A copied database is unknown to both copies |
| A random index for each invoice | Rejected. It only makes the case rarer, and each payment would use up 16 indexes |
| A second slot only if no sync follows | Chosen. `request --wait` keeps it. The web wallet keeps showing a wait, and its sync finds that payment within 30 epochs |
