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
Poseidon hashes and key recoveries, and 1 or 2 rows almost never overflow. Scan wallets were not tested against a delaying gateway.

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

## Details as of release 0.4.0

### Leak search

Real wallets with real proofs pay within and across shards on 40 nodes and 4 operators: wages, a sweep, an unshield, sales at two
tills of the employer, and invoices of a scan and a light wallet. They use the library and the commands `wallet payroll`, `request`,
`request --wait`, `send`, `requests`, `sweep` and `history`.

The search knows every key, tag key, address, amount, memo, payment id and note opening. In messages it also looks for lookup keys.
It looks for each in both byte orders as raw bytes, hex, decimal, base64 and Bech32 at every alignment, `Debug` and JSON lists, and
escaped strings. Messages between nodes are encrypted on the wire, so they come from 70 production nodes in the simulation, with
simulated proofs. With `--quick --epoch-ms 2500`:

| Recording | Size | Private values | Public values found, as a control |
|---|---|---|---|
| Wallet to gateway, with payments and table queries: headers and bodies, both ways | 1.2 MB | none | commitments, the unshielded amount |
| Operator to operator | 0.3 MB | none | the network id |
| Gateway to nodes, with every block | 2.1 MB | none | commitments, the unshielded amount |
| Node to node, on all channels | 13 MB | none | commitments |
| Data directories | 12 MB | none | commitments, the unshielded amount |
| Logs at `trace`; on one node of each committee and the gateways, of all libraries too | 108 MB | none | node keys, the network id |
| Stderr of the wallet commands at `trace`, of all libraries too, without the summary of `payroll` and the warning about a paid invoice | 7.4 MB | none | the gateways' addresses |
| Metrics and the status reports | 7.7 MB | none | the supply, node keys |
| A till's key and directory, also searched for the shop's balance | 0.2 MB | none but its own sale | the amount of that sale |
| Control: the wallets' own files | 1.0 MB | addresses, amounts, memos, payment ids, openings, tag keys | |
| Control: a query with planted keys | 644 bytes | the tag key, the lookup key | |

The till's key is also tried on every output of the run's payments, as payee and as payer. It opens only the till's own sale.

### Sequence, sizes and times of calls

`cargo test --release --workspace --test light_wallet privacy` compares real light wallets in simulated time, in which storing a
payment takes 30 ms. It records each call's method, request size, reply size, start and end, the size and time of each message of a stream, and when the process exits.

| Compared | The entry gateway | Result |
|---|---|---|
| A paid and an unpaid wallet, in a sync, a background sync, an invoice wait and `watch` | Is honest, drops a call, replays replies, replays queries to the peers, delays replies, or delays or ends a stream | Equal |
| The same in a wait whose peer fails, and whose payment arrives during a periodic sync | Is honest | Equal |
| The same in a wait that is killed, and in the first request of the next process | Is honest, or sends invalid certificates during or after the payment | Equal |
| The same in `watch` while the root is down | Is honest | Equal |
| A same-shard and a cross-shard payment | Is honest, drops a call, delays events, or ends the stream | Equal |
| Controls: a wait that ends with the payment; both payments while the root is down for 20 epochs | Is honest | Different |

In the reads, no query key repeats, no share or reply is in the clear, and a replayed query returns the same bytes. The tests of
`shardnote-pir` also replay a query under another manifest, and corrupt its answer. For scan wallets, `--test wallet privacy`
compares the requests to an honest gateway.

### Paid and unpaid waits on real processes

On the network of the leak search, 47 light wallets wait for an invoice at once, for 12 epochs. One payout pays 15 of them. For each method that a
wallet calls, its own proxies record the number, total size and largest size of requests and of responses, and when they start and end. A feature
*differs* if one threshold separates a group from the 16 unpaid wallets of its shard. Smaller effects are left to the exact comparison above.

| Group | Result |
|---|---|
| 6 wallets that are paid within their shard | No feature differs |
| 6 wallets that are paid across shards | No feature differs |
| Control: 3 wallets that close once they are paid | Different |

### Connection times

This observer knows when each member submits a transaction and when one payee reads, as a network provider or all operators
together would. A single operator sees both only if it is the entry gateway of both. The observer ranks all members by how likely
each is the payee's repeated payer.

The figures come from a model, with 10,000 trials each. 40 million members make 32 payments a second, the average load, at random
times. 80% of them make 40% of the payments, and 0.1% make 10%. The invoice wait is 30 s, times the share of their duration for which gateways saw the real waits above;
the other intervals are assumed habits.

| The payee | The payer ranks first after 1 payment | 2 | 3 | 4 |
|---|---|---|---|---|
| Waits 30 s for each invoice | 0.1% | **98%** | **100%** | **100%** |
| The same, among 100 waits for other payers | 0% | 2% | **83%** | **93%** |
| Syncs within 10 minutes of each payment, and at no other time | 0.005% | 19% | **92%** | **99%** |
| Runs `watch` or `serve` for 10 hours on each of 28 days | below 0.01% | below 0.01% | below 0.1% | below 0.1% |
| Runs `sync --background` on each of 28 days | below 0.01% | below 0.01% | below 0.1% | below 0.1% |
| Control: waits 30 s on an idle network | 99.8% | 100% | 100% | 100% |

So a payee with regular payers should use `watch`, `serve` or a daily background sync instead of `request --wait`. The model favors
the observer, who recognizes each member across connections and knows how active each is. It leaves out daily rhythms and paydays.

### Linkage

On 4 shards in 2 zones, each payee pays its note on after an exponential delay, 40% across shards. Notes, ciphertexts and blocks
are real; proofs and time are simulated. A classifier sees every byte of every transaction, strings that two of them share,
anchors, submission times and each shard's traffic volume. It is told the answers for half of the burns and scored on the rest.
The *prior* knows the traffic model and guesses the source shard, and that shard's next transaction. Seed 0:

| Transfers/s | Mean re-spend | Transfers | Destination: classifier | prior | Spender: classifier | prior | uniform guess |
|---|---|---|---|---|---|---|---|
| 1,000 | 10 min | 38,854 | 59.7% | 59.7% | 0.15% | 0.15% | 0.005% |
| 1 | 10 min | 7,243 | 61.0% | 61.0% | 0.48% | 0.63% | 0.05% |
| 20, on nodes | 10 min | 1,177 | 59.0% | 59.0% | 0 of 28 | 0 of 28 | 0.18% |
| 1,000 | 2 s | 13,030 | 60.2% | 60.2% | 0.14% | 0.14% | 0.02% |
| 1.3 | 2 s | 4,675 | **68.0%** | 60.2% | **48%** | 43% | 0.17% |
| Control: tags hold the destination and the spent commitment | 10 s | 1,225 | 100% | 60.6% | 100% | 0.6% | 0.2% |

- Only the row with nodes runs consensus and includes message sizes. The others execute the ledger's blocks directly.
- The spender is scored on burns that are spent within the run. The first row has 648 of them and one hit, so it shows only that
  the rate is below about 1%.
- Time itself is a small advantage. At one transfer per epoch with 10-minute re-spends, the best guess of the spender is right once
  in 160 to 210 tries, against once in 2,100 for a uniform guess among all later transactions of the 2-hour run.
- At about one transfer per epoch, **money that is re-spent within seconds is linked half of the time**, because only 3 notes are
  in motion. Amounts and parties stay hidden.
- The classifier does not see IP addresses, with which a gateway links the transactions of one submitter.
