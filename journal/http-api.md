# Tokens, approvals and webhooks of the HTTP API

A trial of 0.3.0 found that a web shop could not be connected safely. The only token could spend everything, the shop had to hold a stream
open to learn of a payment, and the server was limited to loopback. The hand-written OpenAPI document had already differed from the
handlers: its timestamps overflowed in a generated Java client.

## The document

utoipa derives it from the handlers, and the call that adds a route also sets its scopes, both in the router and in the document.

| Problem | Found by | Fix |
|---|---|---|
| A flattened `Option` becomes "null or an object", which no response matches | Reading the derive's rules | `document.rs` merges each `allOf` into one object |
| `u32` becomes `int32` | The test of 0.3.0's overflow | Every integer gets `int64` |
| A `serde(rename)` that a macro passes as a `literal` is ignored, so statuses were `Wait` instead of `wait` | Checking responses against the document | The macro passes a token tree |
| A query behind `Result` was listed as a path parameter | openapi-python-client | An explicit `parameter_in` |

The response type is still named twice, in the attribute and in the signature. So `http_client.py` checks a response of every operation
against the document. openapi-python-client generates its client in under 2 s, and needs no Java.

## Where the state is

| Option | Verdict |
|---|---|
| Tables in `wallet.sqlite` | Rejected. Restoring a backup would revive revoked tokens, and the web wallet would share the schema |
| Files | Rejected. A charge, and a cursor with its messages, need transactions between processes |
| `api.sqlite` | Chosen. Its loss also forgot the charges of the last 24 hours, until [the history supplied them](server-state.md) |

Each request reads its token from the database, so a revocation needs no signal and no cache.

## The limit

| Option | Verdict |
|---|---|
| A limit for each payment | Rejected. Two payments bypass it |
| A limit for each token or payee | Rejected. A thief can have several of either |
| A check of each transaction in the wallet | Rejected. It would stop a payroll halfway, and the approver would see a part |
| A sum over all tokens and any 24 hours, charged before the first transaction | Chosen |

- A charge belongs to the request's path, id and payees, so a repetition is free. Each repetition renews it. Otherwise a thief could leave one
  unfinished request a day, and finish a month of them at once.
- A cancellation pays nobody, but costs a fee. So a request counts with the larger of its amount and its fees.
- An approval pays nothing, and the requester repeats its request. A queue that pays on approval would be a second way to pay, with its own
  recovery after a kill.
- The refusal is 403 and not 202, which an existing client would take for success.
- Over HTTP, `admin` creates only `invoice` and `read` tokens. Otherwise one token could make both a requester and its approver.
- The first version quoted each payment, so that one without funds would use none of the limit. A quote waits for all pending transactions,
  and its errors lack the payment's state. It now runs only if the stored balance is too low.
- Each handler must call the check. A test reads the operations with the scope `spend` from the document, and fails unless each is refused
  under a limit of 0.

## Webhooks

The history already is a durable queue with a cursor, so the wallet's commits did not change. A bare cursor for each receiver was rejected,
because one message that the receiver always refuses would block all later ones. Instead up to 10,000 messages are copied into a table, each
with its own backoff, and the cursor waits beyond that. Message ids derive from the wallet and the payment or order, so they survive a restore.

The client is hyper's, which has no redirects and no proxy variables to turn off.

## Measurements

A devnet with 2 shards, an epoch of 3 s and real proofs shared 3 cores with the clients, while compilers saturated the machine. So the rates
show no more than the absence of a large loss. Runs alternated.

`scripts/benchmark_serve.py --notes 4 --payments 12`, before the quote was made conditional:

| | Wallet's token | `--guarded` |
|---|---|---|
| Invoices/s with `new_sale` | 443, 434, 483 | 553, 509, 362 |
| Invoices/s that wait for a fence | 83, 82, 86 | 83, 85, 63 |
| Payments/s | 0.63, 0.62, 0.43 | 0.52, 0.42, 0.47 |
| From a block's timestamp to its webhook, beside a silent receiver: median (maximum) ms | | 78 (97), 107 (186), 87 (100) |

| The server's CPU time for one of 3,000 lookups of a paid invoice | µs |
|---|---|
| Before this change | 323, 267, 270 |
| The wallet's token | 300, 323, 293 |
| A scoped token | 320, 350, 323 |

10,000 messages of 600 bytes, inserted into the table directly, reached a Python receiver in 7.4, 6.5 and 6.1 s, for 0.25 ms of the server's CPU
time each.
