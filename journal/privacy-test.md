# Privacy test, floods and fuzzing

The ledger promises that nodes see no amounts or parties, and that timing does not link a burn to its spend. Unit tests showed
that `Debug` is redacted and that outputs have one size. Nothing had looked at what a running network writes.

## Leak search

| Question | Options | Choice |
|---|---|---|
| Messages between nodes are encrypted | A proxy that holds the node keys; the simulation's network | The simulation: it runs the same node code and needs no second handshake. It costs 180 CPU s for 60 simulated seconds of 70 nodes. |
| Messages of gateways | A TCP proxy; an HTTP/2 proxy | HTTP/2. HPACK would hide a value in a header, and frames would split one in a body. |
| Logs rotate at 4 MiB | A new flag; a named pipe at the log's path | The pipe, which needs no change to the product. |
| Amounts such as 12.50 occur by chance | | Amounts have about 34 random bits. |

No private value was found in 132 MB. The wallets' own files are the control, since they hold the same values.

`wallet payroll`, `send` and `history` later joined the run as processes, and their 3.8 MB of stderr at `trace` held no private value.
The wallet crate logs nothing itself, so this tests its libraries and progress lines. The three lines in which `payroll` shows its id
and total for confirmation are left out; whoever stores its stderr stores those.

Two mistakes. The first simulated run recorded 0 bytes, because starting 70 nodes used up the simulated duration; it found no leak,
and only the rule that each recording must hold a public value failed it. And a node that exited at once hung the test, because
the devnet opened the pipe to quote its log.

## Linkage

Two hours at one transfer per epoch would take hours of CPU on nodes, so long runs execute the ledger's blocks without consensus;
all five take 160 CPU s. A node's input is the transactions, so its messages add only timing, and one run on nodes includes that.

The classifier is a conditional logit that adds a property only when one of its values is significant. With about 5,000 byte
properties, a model that fits all of them would be expected to score below the prior, and so pass for the wrong reason; we did not
try one. It is not told where the control's leak is, and finds it: 100% on both questions.

"The prior" needed a definition. Against a uniform guess among later transactions, anyone wins by a factor of 7 or more without
reading a byte: delays are exponential and 60% of payments stay on their shard, so the source shard's next transaction is the best
guess. `docs/privacy.md` reports both baselines. With 10-minute re-spends the classifier equals the prior or is slightly worse
(0.48% against 0.63%, standard error 0.13%). With 2-second re-spends at 1.3 transfers/s it wins: 68% against 60% for the
destination, and 48% against 43% for the spender. At 1,000 transfers/s that advantage is gone. A wallet could delay a re-spend or
send cover traffic; neither is built.

## Light wallets and tills

Operator sessions broke the leak search. Its proxies ran the product's HTTP server, which refuses a session that it cannot
authenticate, so the gateway got no block. The proxies are now plain HTTP/2 servers. Signed tags broke a control without failing
it: outputs now set a flag in the commitment's last byte, so the search found no commitment in blocks, and another public value
satisfied the rule. The test now requires commitments there.

Times of calls cannot be compared on real processes, where the noise exceeds the signal. Two wallets therefore run at once on one
ledger in simulated time, where work is free unless the test charges for it. It charges 30 ms for storing a payment. The earlier
tests compared only methods and request sizes, with an honest gateway. Reading the code suggested four leaks:

| Leak | Evidence | Change |
|---|---|---|
| Replies of 0.5 s make the next check overdue, so it starts as soon as the previous one is stored | The paid wallet called at 7.09 s and the unpaid one at 7.06 s | A check ends on a tick |
| A check reads the tail right after it decodes its rows, and only a paid wallet has rows | No timer: a delay of 0 | A tick in between |
| A gateway holds each event for 2.75 s, within the timeout but beyond the uniform wait of 5 epochs | The same-shard payer closed the stream at 8.60 s and the cross-shard one at 8.95 s | The uniform wait outlasts 3 timeouts. A gateway that ends a saved transaction's stream does not get the sync that follows |
| Only a paid wallet fills its second round, and 8 lookups need the larger shape in about 0.7% of cases | Calculated, not observed: test ledgers send their tag tables whole | Random lookups fill every round |

The longer uniform wait costs a same-shard `send` 5 more epochs while its zone or the root is down. One deadline of 5 epochs for the
whole stream would instead blame honest gateways on slow links; we did not build it. Note rows are not padded, because each costs
Poseidon hashes and key recoveries, and 1 or 2 rows almost never overflow.

One of a scan wallet's two gateways could learn that a payment was cross-shard. It answered a probe at once, and then delayed two
segments for 7.8 epochs, within their timeouts. A same-shard payer then ended its wait by the local clock, and a cross-shard payer
polled again. That clock is now read at the start of a poll. 24 random schedules of delays had missed this; the test uses the
constructed one at 16 offsets.

A review of the cryptography, by reading, changed nothing:

| Part | Finding |
|---|---|
| HPKE | Export only, with fresh keys for each call; repeated and small-order operator keys are refused. Operators' keys are static, so there is no forward secrecy |
| Selections and masks | Both depend on the manifest's id and digest, the table, the span and the shape. A replay returns the same bytes or an independent stream |
| Failures | Every row is checked and the remainder must be zero, so a changed share fails for every target. Errors that depend on a row need all 4 operators |
| Signed tags | The signature covers the commitment, which no other transaction can repeat (NOTE-2). High `s` is refused |
| Operator sessions | The transcript names the network, the server and the operator, so it cannot be relayed. Without TLS, a party on the path can replace a body and use the operator's quota. A session grants nothing else, and wallets detect a changed peer request |

## Connection times

The payer's submission always lies in an interval that the payee's read defines, so only the intervals' length and number matter.
The length of an invoice wait is measured at the proxy (30.05 and 29.89 s in two runs). Members of one activity class with equally many coincidences
rank alike, so a trial draws group sizes instead of 77 million payments.

The design had estimated 12%, 81% and 98% after 2, 3 and 4 payments. This model gives 98% after 2: two waits hold 960 payers each,
and among 40 million members they rarely share a second one. Its observer discounts busy members. With 100 unrelated waits it gives
2%, 83% and 93%. Cover waits or a delayed submission could lower that; neither is built.

## Floods

On loopback all clients share one address and so one quota, so each kind of flood binds its own 127.0.0.x. At first all kinds
shared 127.0.0.2, and the debt from invalid proofs refused most of the next flood: 289 retries were accepted, against 1,600 now.

With 20 connections for 3 s each, on a machine with a load average near 100 on 32 cores, and 20 honest transfers/s with simulated
proofs:

| Flood | Gateway: requests, p99 | Node API: requests, p99 |
|---|---|---|
| 64 invalid proofs | 9,994, 9 ms; 47 verified as invalid | 9,996, 18 ms; 4,056 verified as invalid |
| 64 copies of a saved transaction | 9,999, 15 ms | 10,000, 8 ms |
| Malformed | 10,000, 7 ms | 10,000, 5 ms |
| 4 MiB | 3,750, 55 ms | 3,881, 34 ms |
| Random bytes | 10,000, 5 ms | 10,000, 8 ms; the same on peer ports |

All 720 honest payments settled, the slowest in 185 ms. Peak memory rose from 18 to 99 MiB on the gateway and from 35 to 57 MiB on
a shard node. Nothing needed a fix. Not covered: many source addresses, and floods from a committee member's key.

## Fuzzing

A seeded mutator with a counting allocator covers 49 targets in the test suite. Checksums stop mutations early, so text forms,
workbooks, vote marks and journals are also mutated inside their checksum, and headers are signed after the mutation. libFuzzer
ran 25 of the targets for 890,000 inputs and reached 11,259 edges, still rising. The node, wallet and retrieval targets are not
instrumented, to keep that build small.

Neither fuzzer found a failure. Reading the workbook parser for targets did: nested `<si>` elements each copied the innermost text,
so 60 KB of XML allocated 50 MB, and the product of depth and size had no useful bound. A match inside another match is now
skipped. Mutations do not build deep nesting, so that input is a test of its own.

Twelve later targets cover node descriptors, key change files, node key files and the gateway's 9 stored PIR records. Six of the
record targets failed within 500 inputs: four panics, and allocations of 2 and 4 GiB from a page summary's row size. The gateway
used stored fields as indexes and sizes unchecked. Summaries, indexes and tags now end in a BLAKE3 checksum, and a page's rows are
checked against their root before they are unpacked, so corruption is a storage error. Rows that are only served stay unchecked,
because wallets verify them. These records are not mutated inside their checksum: only the gateway writes them.
