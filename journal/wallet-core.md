# A wallet core without I/O

## Problem

`Wallet` had 82 methods in 19 files and no trait. It called Tokio, SQLite, tonic and `File::lock` directly, so it did not compile for
wasm32. An `is_light` flag selected behaviour in 13 files. The refund rule existed twice and gateway failover four times. The command
line decided whether a failed call had stored its payment, so the HTTP API answered differently.

## Options

| Question | Option | Result |
|---|---|---|
| Storage | A trait with one method for each query | About 60 methods that every host writes again |
| | An ordered key-value store | Needs hand-written indexes, and a rewrite of every existing database |
| | **A SQL engine behind 3 methods, and leases** | The schema, migrations and queries exist once. SQLite runs in browsers and on phones |
| Transport | A second typed client | Duplicates the checks of responses |
| | **`GatewayClient` over a `Transport`**, with the servers behind a feature | One client for all programs |
| Asynchronous flows | A synchronous core, with a driver in each host | Each host rewrites waiting, retries and payroll rounds, which is money logic |
| | **Futures in the core**, `Send` except on wasm32 | Needs a clock and an executor from the host |

Only the chosen options were built. `Wallet` remains as a facade with many methods, because programs call them; each delegates to one
module. Randomness is still the system's, so a seed replays the order of a test's steps but not its notes.

## What the interfaces gave

A host with a virtual clock and no proofs runs the real payroll code step by step. The lock tests and the test of request times use it.

## Former light wallets

A former light wallet rescans from genesis. Deleting its history first would have been simpler, but a reader of incoming payments would
then see each one again under a new number. The rescan replaces each entry in place, and starts only once a gateway has served blocks.
