# The promise check of release 0.4.0

This is a model's check, not a human audit. The model wrote none of the product. [promises.md](../docs/promises.md) describes the script.

## Result

| Promises | Held | Broken | Not covered | Of those, tested in part |
|---|---|---|---|---|
| 223 of 0.3.0, restated where they changed | 45 | 0 | 178 | 58 |
| 43 new ones | 22 | 1 | 20 | 6 |
| All 266 | 67 | 1 | 198 | 64 |

The broken promise is that memory levels off. A promise counts as held only if the record tests what [the list](#the-promises) states. The
check of 0.3.0 also counted a promise that it tested in part, so its 85 compare with 103 here. The list condenses the brief and the manual, and
the classification is the model's. "Not covered" says nothing about the crates' tests. Faults that other checks found are not counted.

## Runs on the final binaries

The code is 5f530feb, so later fixes are not covered. Each run had 2 shards and then 3, and 5 operators. Wallets' proofs are real, and the
load's simulated. The runs shared 16 of 32 cores with other jobs, at a load average of 60 to 410. A devnet raises its gateways' client
limits, and all other settings are the defaults.

| Run | Epoch | Load | Payments | Commands | Faults | Slowest settlement | Violations |
|---|---|---|---|---|---|---|---|
| Separate roles; commands, refunds, claims, approvals | 1,000 ms | 50/s | 583 | 7,659 | 246 | 2.24 epochs, of 79 | None |
| One process for each gateway; web wallet, claims | 1,500 ms | None | 472 | 5,335 | 188 | 2.36 epochs, of 53 | None |
| Upgrade from 0.3.0 | 1,200 ms | None | 314 | 2,088 | 55 | 2.79 epochs, of 43 | None |

The first two runs then falsified their records in 310 and 99 ways, and the checks reported each. The privacy search instead has to find a
public amount. The script's default load of 200/s was not run.

## Earlier runs that failed

| Code | Failure | Judgment |
|---|---|---|
| 0b4140da | With a lost site and a slow zone seat, 4 of 10 payments took 3.2 to 4.0 epochs of 1,000 ms | The load average was above 200. The final runs took at most 2.24 epochs there. No run had idle cores, so the margin is unknown |
| 0b4140da | The privacy search matched one of 3,999 patterns: 4 zero bytes and a big-endian amount | By reading, a coincidence: the bytes are the end of an integer and the start of a 32-byte value, in a root block made 285 s after the payment. The check is unchanged, so this can recur |
| 0b4140da | Each converted wallet's history differed from that of 0.3.0 | The check was wrong. Every old key was equal, and it now ignores the added ones |
| ecafd955 | After the network's restore, a wallet's restore found that all gateways lacked old blocks | The scenario now waits for `/ready`. The manual says that a new gateway serves old blocks only later |
| Before | `return_of` was expected to be an id, and `recovery network` to restart one shard | Both were misreadings of the manual |

## The soak

One hour on ecafd955 with 1 s epochs, 2 shards, no fault and about 2.5 cores. The load was 4 transfers/s, one of them between light wallets,
and all 14,040 settled. Four `serve` processes made 159 sales with real proofs. One till still answered `wait` 20 s after the payer's
`settled`, which its sync interval of 30 epochs allows. It showed `paid` later.

Each cell is the median resident MiB of 10 minutes, for the largest process of its kind. A process is *level* if its last period is at most
3% above the fourth. That limit was set before the run. **3 of 51 processes are level.**

| Process | Count | 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 | Level |
|---|---|---|---|---|---|---|---|---|
| Root node | 10 | 92 | 99 | 105 | 113 | 119 | 126 | 0 |
| Zone node | 10 | 102 | 119 | 134 | 142 | 148 | 152 | 1 |
| Node of shard 0 | 10 | 58 | 80 | 100 | 117 | 126 | 138 | 0 |
| Node of shard 1 | 10 | 54 | 72 | 88 | 103 | 112 | 120 | 0 |
| Gateway | 5 | 108 | 266 | 332 | 330 | 390 | 442 | 0 |
| `serve` of the shop | 1 | 324 | 584 | 693 | 1,218 | 1,268 | 1,333 | 0 |
| `serve` of a scan wallet | 1 | 375 | 605 | 666 | 725 | 787 | 1,139 | 0 |
| `serve` of a light wallet | 1 | 188 | 226 | 243 | 263 | 275 | 284 | 0 |
| `serve` of a till | 1 | 36 | 37 | 36 | 37 | 37 | 38 | 1 |
| `audit --follow` | 1 | 56 | 125 | 183 | 222 | 224 | 241 | 0 |
| `backup --follow` | 1 | 47 | 49 | 49 | 50 | 50 | 50 | 1 |

- **`serve`** grows in steps of about 70 MiB, which glibc's arenas explain. In one run of 10 minutes with `MALLOC_ARENA_MAX=2`, the scan
  wallet's anonymous memory stayed between 158 and 236 MiB after its first proofs, against 424 MiB by default. Fixed trim and mmap thresholds of 8 and 32 MiB
  only slowed the growth. The cost of either in proving time was not measured, and the two steps of 350 MiB or more are unexplained.
- **A gateway's** table cache rises and falls between 60 and 215 MiB. Its other anonymous memory grew from 88 MiB after 10 minutes to
  about 270.
- **Nodes and the audit** have stores with a memtable of 16 MiB for each table and a cache of 64 MiB, which this load fills slowly. That may
  be the cause, but no heap was profiled. The run shows neither a leak nor a bound, so a longer one or a higher load is needed.

## The promises

Numbers up to 223 are those of the check of 0.3.0. Every run also ends with an error unless all processes recover within 60 epochs.

### Brief

| | Promise | Result | Check, or what was tested |
|---|---|---|---|
| 1 | A transfer is saved only in a block that 7 nodes have signed | held | `quorum_loss`, `audit` |
| 2 | A saved transfer survives 3 node failures in each shard | held | `saved_is_never_lost` |
| 3 | The total value never changes | held | `conservation`, `audit` |
| 4 | No note is spent twice | held | `conservation`, `audit`, `background_load` |
| 5 | Each burn is minted once or refunded, also at 8,000 receipts/s | part | held at the check's low rate |
| 6 | Blocks, messages and logs hold no amount or party | part | files only, not messages |
| 7 | With a healthy majority, a cross-shard transfer settles within 3 epochs | held | `settlement_time` |
| 8 | A partition never half-applies a transfer | part | stopped chains only, no partition |
| 9 | A wallet sees its own confirmed transfers | held | `own_view` |
| 10 | Every node can verify the supply | part | the audit only |

Not tested: 11 40 million members at 20,000 transfers/s; 12 Each epoch mixes thousands of transfers.

### Ledger and consensus

| | Promise | Result | Check, or what was tested |
|---|---|---|---|
| 13 | A certificate needs 7 distinct signers of its chain | part | 6 nodes finalize nothing; no forged certificate |
| 14 | Invalid transactions are never saved | part | only the generator's forged proofs |
| 15 | A nullifier never repeats, also after a restart | held | `audit`, `background_load` |
| 16 | Rules of clear debits and fees | part | balances and fees only |
| 18 | A same-shard note is spendable while the root is down | held | `root_outage` |
| 19 | When a receipt is refunded | part | both outcomes, but not the thresholds |
| 20 | A note has one spender: the payee or, after a refund, the payer | held | `mint_or_refund`, `conservation` |
| 22 | The shards' totals sum to the supply, also after growth | held | `audit` |
| 23 | A chain with 7 nodes finalizes within 10 epochs | part | no slow link or disk |
| 24 | No node signs conflicting votes | part | kills, wipes and snapshots, but no power loss |

Not tested: 17 The anchor window; 21 Mint lag after a stall of the root; 25 A captured shard; 26 Block limits; 27 Decoders; 28 Refusal of
another protocol version; 29 Refusal of benchmark networks; 30 Peer authentication and budgets.

### Node recovery and history

| | Promise | Result | Check, or what was tested |
|---|---|---|---|
| 31 | Any signal or power loss loses no saved transfer | part | kills only |
| 32 | A node with an empty or old data directory catches up and votes | held | `saved_is_never_lost`, `settlement_time` |
| 34 | A node without its log signs nothing until its start bound, and then votes | part | that 3 vote again, and 4 stop the chain |
| 41 | A node catches up, also from slow or lying sources | part | honest, fast sources |
| 42 | No process crashes, and each is current within 60 epochs of a fault | held | `crashes` |
| 45 | Nodes and gateways keep every block | part | through the audit and restores |

Not tested: 33 A damaged log sector; 35 Failed writes; 36 A damaged state; 37 Torn batches; 38 10 damaged states; 39 A full disk; 40
Divergence; 43 One key in two processes; 44 Node configuration; 46 Repair of history; 47 Scrubs; 48 Wiping 10 nodes in turn; 49 Verified
backfill; 50 History formats; 51 The age of pruned blocks; 52 Reads after pruning; 53 Refusal of young pruned blocks.

### Timing

| | Promise | Result | Check, or what was tested |
|---|---|---|---|
| 54 | 3 epochs from the submission, with 10 or 7 nodes | held | `settlement_time` |
| 63 | A shard accepts while a parent is down, and overload stays in its zone | part | the root's outage only |

Not tested: 55 Byzantine leaders; 56 Slow links and disks; 57 Idle block intervals; 58 Clock steps; 59 Wrong clocks; 60 Timestamp
corrections; 61 Silent connections; 62 Overload refusals; 64 Retail before bulk.

### Gateways and their API

| | Promise | Result | Check, or what was tested |
|---|---|---|---|
| 67 | A gateway recovers by itself | part | kills, wipes and snapshots, but no damage |
| 85 | Gateways accept gRPC-Web from any origin | part | Chromium over HTTP/1.1 |

Not tested: 65 Verification before archiving; 66 Following chains past slow nodes; 68 A new gateway serves at once; 69 Archive conflicts; 70
Gateway configuration; 71 Forwarding to 4 nodes; 72 Results of `Submit`; 73 Retryable errors; 74 Floods of invalid proofs; 75 Mempool
limits; 76 Client limits; 77 Separate quotas; 78 Full servers; 79 Operator sessions; 80 Proxies; 81 Network and version headers; 82 Request
sizes; 83 Verified segments; 84 Certified events; 86 Client timeouts and SOCKS5.

### Scan wallet

| | Promise | Result | Check, or what was tested |
|---|---|---|---|
| 87 | Many processes share a directory, and a killed one holds no lock | held | `exactly_once` |
| 89 | The mnemonic restores the balances and the history | held | `restore` |
| 90 | `restore` accepts pasted words, and refuses a wrong shard or kind | part | without a terminal |
| 91 | An id pays once across kills, copies and restores | held | `exactly_once` |
| 92 | An id with other terms, and a paid invoice under another id, are refused | held | `commands` |
| 93 | The meanings of `saved`, `settled`, `refunded` and `failed` | held | `payment_outcomes`, `conservation` |
| 94 | Repeating an id continues it, or pays a refunded one again | held | `exactly_once`, `quorum_loss` |
| 95 | An error prints the id once a payment may be stored | part | timeouts only |
| 96 | A payment is stored before it is submitted, until its anchor expires | part | no expiry |
| 97 | `payment` gives a true outcome, `preparing` and the delaying chain | part | the outcome only |
| 98 | After a confirmation every device lists the payment | held | `own_view` |
| 99 | The meanings of the balances | part | only when nothing is pending |
| 100 | A wallet refuses payments that would be late | part | while the root is down |
| 103 | Without gateways, reads print the stored data and exit with 1 | part | `history`, and a light wallet's `balance` |
| 104 | A payment of over 7 notes sweeps first, and `--dry-run` prices it | held | `commands` |
| 105 | Refusals of memos, requests and addresses | part | expired and own invoices |
| 107 | JSON keys and stable error codes | part | those that the checks read |
| 109 | `backup` copies a wallet in use, and overwrites none | part | an idle wallet |
| 110 | A viewing key shows past and later payments, and cannot spend | held | `commands`, `approvals` |
| 111 | Disclosures | part | amount, memo, payee and refunds, but not time and id |

Not tested: 88 Showing the mnemonic once; 101 Lying gateways; 102 Slow gateways and downloads; 106 Escaping of text and CSV; 108 File modes
and encryption; 112 Rereading the network file.

### Light wallet

| | Promise | Result | Check, or what was tested |
|---|---|---|---|
| 113 | A light wallet finds every payment to its requests | held | `exactly_once`, `restore` |
| 114 | All devices agree and pay each id once, `--scan` included | held | `own_view`, `restore`, `exactly_once` |
| 115 | The mnemonic restores a light wallet, also after an interruption | part | no interruption |
| 117 | Paying needs one gateway, and reading 4 operators | part | queries were not observed |
| 118 | One of 5 operators may be down or lie | part | down only |
| 121 | Same-shard payments work while a parent is down | part | the root, but not the zone |
| 122 | A refunded payment returns by itself, and change is spendable | held | `mint_or_refund`, `conservation` |
| 125 | `request --wait` | part | only an unpaid one |
| 128 | A gateway rebuilds and bounds its tables | part | wiped tables only |

Not tested: 116 An incomplete restore; 119 Changed replies; 120 Old checkpoints; 123 Copied tags; 124 Linkable requests; 126 Background
syncs; 127 `recover`.

### Payroll

| | Promise | Result | Check, or what was tested |
|---|---|---|---|
| 129 | A file is validated before anyone is paid | part | one bad line, and no row limit |
| 130 | The prompt and `--dry-run` | part | no prompt |
| 131 | Separators, encodings and workbooks | part | commas and semicolons |
| 132 | The choice of the amount column | part | three headers |
| 133 | Totals and skipped rows | part | totals only |
| 134 | Refusals of bad rows | part | CSV only |
| 135 | Rows that share an address | part | two persons only |
| 136 | Each wage is paid once across kills, restores and two copies | held | `exactly_once`, `restore` |
| 137 | Exit status 0 means that a payroll is complete | held | `exactly_once`, `payroll_outcomes` |
| 138 | A repeated run pays only what is due, and refuses a changed paid row | held | `commands`, `payroll_outcomes` |
| 141 | Every copy lists a refunded wage until it is paid | held | `unpaid_wages` |
| 142 | No copy pays a marked wage | held | `payroll_outcomes` |
| 143 | 15 wages share a fee | part | 2 and 8 wages |
| 144 | `disclose` selects a wage | part | `--to` only |

Not tested: 139 Payrolls without an id; 140 The result file.

### Shops and the HTTP API

| | Promise | Result | Check, or what was tested |
|---|---|---|---|
| 146 | The statuses of an invoice | part | not `underpaid` or `overpaid` |
| 147 | A wallet pays an invoice once and in full | held | `exactly_once`, `commands`, `web` |
| 148 | `paid` has the money, and after `unpaid` nothing arrives | held | `invoice_outcomes` |
| 149 | An outage gives `wait` | part | the shop's shard only |
| 150 | A restored shop recovers a request by its id and terms | held | `commands` |
| 151 | A till cannot spend, and sees only its own sales | held | `commands` |
| 152 | `till add` costs one fee, repeats its key, and a restore finds the sales | held | `commands` |
| 154 | A retired till issues nothing, and its open invoices pay the shop | held | `commands` |
| 155 | `serve` needs a token, and TLS beyond loopback | part | the token only |
| 156 | An `Idempotency-Key` takes effect once, and other terms get 409 | held | `commands`, `exactly_once` |
| 157 | A till's server lacks the spending routes | part | two of four |

Not tested: 145 An address and a QR code for each request; 153 A till's default expiry and restore; 158 The event stream; 159 Concurrent
HTTP requests; 160 Background sweeps.

### Privacy

| | Promise | Result | Check, or what was tested |
|---|---|---|---|
| 161 | Nodes learn nothing private | part | a search of files |
| 162 | No log, metric or file holds a private value | part | files, at the default log level |

Not tested: 163 Equal payment sizes; 164 Mixing; 165 Equal read patterns; 166 Equal waits; 167 What payer and payee learn; 168 Unlinkable
addresses; 169 Private queries; 170 Fixed query sizes; 171 What a disclosure reveals; 172 Hidden payroll order; 173 No client addresses in
logs; 174 Repeated randomness.

### Operator tools

| | Promise | Result | Check, or what was tested |
|---|---|---|---|
| 188 | After 4 lost logs, 7 signatures restart a chain, and 6 do not (changed) | held | `quorum_loss` |
| 189 | A record with 4 intact signers loses no saved payment (changed) | held | `saved_is_never_lost` |
| 190 | Keys and configuration replace a lost machine | part | only within a whole restore |
| 192 | The upgrade from 0.3.0 keeps all data, and decides saved transfers (changed) | held | `upgrade`, `mint_or_refund` |
| 193 | An unsaved transaction of 0.3.0 can be repeated (changed) | held | `upgrade`, `exactly_once` |
| 194 | A converted wallet has the same history, and 0.3.0 refuses it (changed) | held | `upgrade` |
| 196 | The audit passes only a valid history | part | no invalid history |

Not tested: 175 The production steps; 176 `genesis assemble`; 177 Genesis limits; 178 `init-node`; 179 Sound ceremony keys; 180 Transcript
checks; 181 Ceremony limits; 182 Key changes; 183 Learning a key change; 184 Refusal of replaced keys; 185 Key change limits; 186 Abandoned
key changes; 187 Moved nodes; 191 Changing operators; 195 An interrupted conversion; 197 Audits of a prefix; 198 Audits of pruned blocks;
199 `keep_whole_blocks`; 200 Audits by shard, in bounded memory.

### Monitoring

| | Promise | Result | Check, or what was tested |
|---|---|---|---|
| 201 | The four probes | part | healthy, and without a quorum |
| 202 | When a node's `/serving` fails | part | without a quorum only |
| 204 | `status` and the probes follow the real progress | held | `monitoring`, `background_load` |
| 207 | The exit status of `status` | part | stalled chains only |
| 208 | `--safe-to-stop` and `--safe-to-wipe` need 7 other nodes | held | `monitoring` |

Not tested: 203 When a gateway's `/serving` fails; 205 Problems that fail only `/ready`; 206 The same problems everywhere; 209 The status
page and metrics; 210 Paging alerts; 211 Other alerts; 212 No false alerts.

### Devnet and command line

| | Promise | Result | Check, or what was tested |
|---|---|---|---|
| 215 | `devnet up` | part | no interruption |
| 217 | `devnet status` and `start-node` | part | pids only |
| 218 | `devnet fund` pays, also several times at once | held | `exactly_once` |
| 222 | Exit statuses | part | 0 and 1 |
| 223 | One JSON object, and log rotation | part | the object only |

Not tested: 213 The guides work as written; 214 The demo; 216 `devnet down`; 219 Restarts of crashed nodes; 220 Options of `devnet up`; 221
Ports.

### New in 0.4.0

| | Promise | Result | Check, or what was tested |
|---|---|---|---|
| 224 | A cancelled id is final on every copy, and a paid one cannot be cancelled | held | `cancellations`, `commands` |
| 225 | A killed payment without an id is refused as `interrupted_payment` | held | `commands` |
| 226 | An amendment withdraws a wage, and every copy refuses the outdated file | held | `payroll_outcomes` |
| 227 | `--total` refuses another sum, and an unknown title needs it | held | `commands` |
| 228 | `--approve` pays exactly the reviewed plan | held | `approvals` |
| 229 | The review stops changed addresses and outliers | part | one case of each |
| 230 | A sale's refunds never exceed it, also from two copies at once | held | `refunds` |
| 231 | A refund pays once, and reaches the customer and its restore with `return_of` | held | `refunds` |
| 232 | Both sides have one receipt number, and every copy's `sales` and `statement` agree | held | `refunds` |
| 233 | A sale is confirmed once | part | not a refunded sale |
| 234 | A cancelled invoice that is paid becomes `paid_late` | held | `commands` |
| 236 | Each claim code is funded once, across kills and copies | held | `claims` |
| 237 | A code pays one wallet or the issuer, and every other redemption gets `claim_spent` | held | `claims` |
| 238 | Every copy's claim report adds up | held | `claims` |
| 240 | Tokens are limited to their scopes | part | spending and approving only |
| 241 | Above its limit the API pays only what another token has approved | held | `approvals` |
| 243 | A killed move completes, forwards later income, and stops the old copies | held | `commands` |
| 244 | The new wallet refuses the old ids, invoices and orders | part | one id |
| 246 | A proof of income verifies only for its payer and challenge | held | `commands` |
| 247 | The web wallet pays once across a closed browser and a second device | held | `web` |
| 248 | The web wallet restores from the words, and agrees with the command line | held | `web` |
| 250 | A waiting light wallet gets certified records | part | through a till's outcomes, but not its traffic |
| 251 | An answer covers everything that was saved before the question | part | healthy periods and correct clocks |
| 252 | With separate gateway roles, one ingest copy can stop without a gap | held | `own_view`, `settlement_time` |
| 253 | A running network gains a shard, and older network files stay valid | held | `growth`, `crashes` |
| 255 | 3 machines of each committee return from snapshots without a fork | held | `saved_is_never_lost`, `audit` |
| 257 | A backup restores a network that has lost every disk | held | `backup` |
| 261 | Payments settle in time with a lost site and a slow host | held | `settlement_time` |
| 266 | Every process's memory levels off | **broken** | The soak |

Not tested: 235 Return addresses: privacy and expiry; 239 Changed claim files; 242 Webhooks; 245 A move to another shard; 249 The web
wallet's storage and locking; 254 Weights and limits of configurations; 256 Rollbacks of more machines, with lying witnesses; 258 `backup
--follow` loses at most 10 s; 259 `audit --follow` and its alerts; 260 `fleet`; 262 Ledger time; 263 The reserve needs k of n officers; 264
A tranche is issued or redeemed once; 265 `collect-fees`.
