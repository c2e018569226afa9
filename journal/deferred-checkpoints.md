# Verifying a wait's checkpoints only when they are needed

## Problem

A wait of 30 s verified and committed about 75 checkpoints, because the leaf counts of its next request must not show which of them had its
record. With 10 fences, a member payment cost the wallets 100 to 200 core-ms: Poseidon 39% and Ed25519 17%. The goal was 20, so that 400 cores offer the peak.

## Options

| Option | Verdict |
|---|---|
| Commit only the update with a record | Rejected. A killed wallet's next request shows the seal of its payment |
| Commit on a timer, and keep a paid note in memory until then | Rejected. `paid` would not be durable, and no other process could spend it |
| Store only the newest checkpoint, unverified | Rejected. If that is false, a paid wallet falls back to the update of its payment, and an unpaid one to the start |
| Store the raw subtrees, and hash them later | Rejected. The hashes are needed anyway, and the time of that work would show when the wallet was last paid |
| Store every checkpoint with its new groups, and use the newest valid one | Chosen. That result depends only on what the gateway sent |

The hashes of new groups remain: about 6 for each update at the peak, or 4 core-ms for a wait (derived). The two roots, which take 38 hashes, and
the 7 signatures are computed for a payment and for a check every 10 epochs.

## What the first design leaked

We found these by reading, before any test.

| Leak | Fix |
|---|---|
| A false certificate on the paid update would end the stream of only the paid wallet | Only a check ends a stream. A false paid update loses its record, as a corrupt record does |
| Deleting the rows at a payment makes the next write faster, which a gateway can time by ending the stream | The rows stay until a check or another write |
| Deleting false rows on any write would let a local write after a payment cause a failover | They stay until the cursor moves |
| Verifying a block with a key change or a recovery record changes later requests | Every wallet checks such a block |
| A poll that returns early for a payment would move the submission of another process's transaction | Only polls that end on the timer submit |

## Fences

The wait of a new invoice is stale until its first sync, so its fences served only to notice an entry gateway that is behind. They cost 70
single signature checks, and at the peak 200,000 requests a second. Now they run only while the blocks' timestamps fall 2 epochs behind the monotonic clock.

Without them, a wait of 30 s made no unary call. The rule for silent gateways counted only those, so the final sync failed if its first reply took an
epoch. The privacy test on real processes found that, and `last_sync_of_a_long_wait_may_take_several_epochs` covers it.

`request --wait` of a new sale also lost its final sync, which cost more than twice the bytes of the wait. A sync only when unpaid would show the result.
An invoice with a chosen expiry keeps it, because only a sync can call it `unpaid`.

## The generator

| Change | Reason |
|---|---|
| A request's poll returns for a verified update, or every 3 epochs | Reading the request after each update took 7% of the generator, and the key changes of each write 3% |
| A timer polls the waits that are already paid | All waits get an update at once, and 5 of 6 are past their payment. They delayed the others, which no phone does |
| The benchmark's certificates have P-256 keys, as its documents said | The library's default was P-384 |
| A failed wait does not sync | At full size, 15,000 such syncs hid the first failure |

## Measurements

**The goal of 20 core-ms is missed.** `load --shards 2 --rate 100 --member-rate 30 --seconds 10 --epoch-ms 1000`, with simulated proofs, at opt-level 2 and with
P-384 certificates. The versions alternated on 32 shared cores at a load average of 165 to 540, which inflates every figure.

| Generator core-ms for a payment | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Before. Its wallets fell 10 s behind | 85 | Starved, no result | 88 |
| All changes but P-256 | 38 | Starved, no result | 42 |
| And mimalloc, which is not kept | 26 | 62 | 63 |

Deferring and the fewer fences alone gave 56 and 58 under a profiler, at a lower load and not alternated. The polls and the timer were not measured apart, and P-256 not at all.
We tried mimalloc because glibc's `_int_malloc` took 12% of one profile. Its two slow runs had latencies of 10 s, so its gain is not established.

In two more rounds with three networks at once, the chains stalled for 10 s and more. Every version then cost 40 to 62 core-ms and, in 5 of 6 runs, had failed waits.
A starved wallet times out, and each failover costs a TLS handshake and a check.

What remains for a payment, derived: 7 core-ms for about 11 verified checkpoints and statuses of both wallets, 6 for receiving and storing updates, 4 for hashing groups,
2.5 for building the transaction, and 2.5 for two connections and a database.

## Not built

Signals need a second table at every operator, a kernel for GF(256) and a stream in both directions. They would save bytes and gateway time, and
at most the 75 updates of the wallet's cost.
