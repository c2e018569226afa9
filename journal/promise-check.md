# Checking the promises from outside

This is a model's check, not a human audit. The model that made it wrote none of the product.

## Problem

The history checker shares hashes, encodings and authors with the product, and most of its traffic bypasses the wallet. A member
sees only commands and replies, so those need their own check.

## What is promised

| Source | Promise | Check in `scripts/check-promises` |
|---|---|---|
| Brief | A saved transfer survives any 3 node failures per shard | `saved_is_never_lost` |
| Brief | Total value never changes, and no note is spent twice | `conservation`, `audit` |
| Brief | A burn is minted once or refunded, never both, never half-applied | `mint_or_refund`, `exactly_once` |
| Brief | Blocks and logs hold no private amount or party | `privacy` |
| Brief | With a healthy majority, a cross-shard transfer settles within 3 epochs | `settlement_time` |
| Brief | A wallet always sees its own confirmed transfers | `own_view` |
| wallet.md | An id pays at most once, across kills, processes and restores | `exactly_once`, `restore` |
| wallet.md | A restore recovers every confirmed entry | `restore` |
| employer.md | Each wage is paid once; a refunded one is paid again | `exactly_once` |
| employer.md | A disclosure proves a settled payment | `mint_or_refund` |
| shop.md | A wallet pays an invoice once | `exactly_once` |
| light-wallet.md | A light wallet misses no payment to its requests | `exactly_once`, `restore` |
| node.md, gateway.md | Restarts and empty disks need no operator | The run ends if recovery takes 60 epochs |

Not checked here: the 7 signatures (the wallet and the audit verify them), Byzantine nodes, partitions, power loss, network
traffic, linkage by timing, 20,000 transfers/s and the HTTP API, which was only read.

## Method

[docs/promises.md](../docs/promises.md) describes the run. Expected balances come from the clients' intents, not from a wallet's
history, and every balance is spent at the end, so a refund counts only if it is spendable.

To show that the checks can fail, one run used a wrapper around the executable that replaced one wallet's ids, delayed another's
replies by 4 s, dropped an entry from a restored history and wrote an amount to a node's log. It gave 17 `exactly_once`,
6 `conservation`, 7 `settlement_time`, 4 `restore`, 1 `saved_is_never_lost` and 1 `privacy` violations.

## Findings

1. **An invoice could be paid twice. Fixed.** The wallet looked for an earlier payment before it synced and outside the database
   transaction that reserves notes. Two commands with different ids, started 4 ms apart, both settled, and the shop showed
   `overpaid`. Two HTTP clients with their own idempotency keys would do the same. The reservation now repeats the lookup and
   locks the invoice. Found by reading, then reproduced; the first scenario paid the invoice only sequentially and missed it.
2. **A wallet could not show its confirmed transfers without gateways. Fixed.** `history` and `balance` printed only an error.
   For a light wallet, one failed gateway of 4 was enough. They now print the stored state with `stale` and `error`, and still
   exit with 1. The check was made stricter: it reads every history while all gateways are down.
3. **With exactly 4 gateways, one failure stops every light wallet's payments. Open.** This follows from rule LIGHT-1, so a
   network with light wallets needs more than 4.
4. **`history` and the payroll's result file show a light payee's bare address. Fixed.** A payer who copied it paid
   without a tag, and the payee saw the money only after a restore. Both now abbreviate it, so it does not parse. The history does
   so for every private payment, because a restore cannot tell which payee was light; recording that would change the
   payer's ciphertext. A first version kept a scan wallet's own addresses whole, and the repeated check caught it: a light wallet
   restored as a scan wallet had another history. `verify-disclosure` still prints the whole address, which is what it proves.
5. **A light wallet's default address is one request for all payers. Open.** Their tags are equal within a day, which shows that
   two outputs have one payee. docs/privacy.md says so.
6. **`send --id` accepts the id of a payroll. Fixed.** It paid once, but the payroll's next run was then refused. Found by reading.
   The reservation now refuses the id once a wage of the payroll is stored, also after a restore.

The fix of finding 1 left two wrong tests. One expected `RequestExpired` from an invoice that was both paid and expired; it now
checks each refusal on its own invoice. In the other, every poll of the waiting payment advanced the mock ledger by an epoch, so
the anchor of the payment being proved expired; the mock's clock now stops until the submission.

Reading the payroll, disclosure, retrieval and HTTP code found no other way to lose, repeat or misreport a payment.

One check was wrong. It required an empty `violations` from the load generator, whose `supply` property reports every transaction
that the generator did not send: 106, in a period in which the wallets reported 105 submissions and some were killed. That
property is now left out, and all its others still count.

## Runs

2 shards, 44 processes and an epoch of 1,500 ms, on 32 shared cores with a load average above 100 for the first two runs. The
wallets' proofs are real, and those of the load simulated. Settlement is the slowest payment with 10 nodes, with 7, and with 7
after the restart of all.

| Code | Seed | Load | Payments | Settlement, epochs | Violations |
|---|---|---|---|---|---|
| Before the fixes | 1 | None | 152 | 2.24, 2.74, 2.63 | Finding 2, once |
| Before the fixes | 2 | 100/s | 153 | 2.98, 2.49, 2.43 | Finding 2, twice; the wrong check |
| After the fixes | 1 | 100/s | 257 | 2.11, 2.13, 2.20 | None, in 1,037 commands |

In the last run the load had 15,404 settled, 355 refunded and 741 unsent transfers. The check was repeated with the defaults, an
epoch of 1,000 ms and 200 transfers/s. At 2425ef8 it failed `restore` (see finding 4). At e0421f6 it passed, with 220 payments, 901
commands and 68 faults, and the slowest payment took 2.31 epochs.

A second model reviewed the change to the load's check by reading, and accepts it with a limit. The generator cannot open the
wallets' outputs, so its sums cannot hold, and it prints only 5 details of a property, so filtering by message could not tell the
omitted ones apart. But the filter also drops the real `supply` checks of the generator's own transactions: balance, `clear_total`
and a transaction saved without a request. `conservation` covers only the wallets here, and `audit` only public totals. The
`load` and `faults` commands still enforce `supply`, so this script is no evidence for the supply of the simulated load.

## The check before the second release

### Promises added since 0.1.0

The script checks none of these but the upgrade. The tests were found by name, and not run or read for this check. The promise
tables of docs/testing.md listed none of them.

| Promise | Evidence |
|---|---|
| The upgrade steps work, and old wallets keep working | None before; now `--upgrade-from` |
| 3 epochs against Byzantine leaders | `simulate --stalling-leaders` and `--censoring-leaders` |
| Pruning hides no payment, and nothing younger than 2 days | Tests of the audit, gateway and cluster. No run is long enough to prune |
| A replaced key is refused; `--allow-resume` loses nothing | Tests of the cluster, wallet and devnet, but no fault run |
| A light wallet's queries do not depend on payments; its backlog is reported and kept | Tests of PIR and the wallet. The script reaches a backlog, but does not read queries |
| Retail goes before bulk, and an overloaded parent causes refusals | Tests of the mempool |
| A torn batch is dropped, and a synced one never | Tests of the store, and one power-loss run |

### Runs

2 shards on 32 shared cores, which other jobs kept busy. Wallets' proofs are real and the load's simulated. Unless stated
otherwise the code is c7a6442, with an epoch of 1,000 ms and 200 transfers/s. These are all the runs.

| Run | Payments | Slowest settlement, epochs | Violations |
|---|---|---|---|
| Upgrade to 7f029ba, seed 1, 2,000 ms, 100/s | 430 | 2.27 | 1 `background_load`: error A |
| Seed 1 | 254 | 1.18 | None |
| Seed 2 | 263 | 1.13 | 2 `own_view`: error B |
| Upgrade, seed 1, after the fix of A | 389 | 2.36 while upgrading, 1.28 after | None; all 30,000 of the load settled |
| Seed 2, after the fix of B | 252 | 1.20 | None |
| Seed 1, after the fix of B | 236 | 1.10 | None |

**A. The new scenario was wrong.** The generator counts each chain's replicas when it ends, and it ended while the scenario had
stopped all of shard 1. That outage now waits for the generator, which runs 150 epochs in place of 110 and must outlast step 4.

**B. The script assumed the light wallet of 0.1.0.** A light payee lacked one settled payment in two histories, 0.4 and 0.3 s after
the payer's replies, and listed it 4.9 s after the first. Each reply had `backlog: true` and the warning, as docs/light-wallet.md says. But it
is a real loss against 0.1.0: a light wallet that is paid often no longer sees every incoming payment at its next sync. The flag
stayed set for the last 42 of its 88 histories, also after it had every payment, while the warning said that further syncs would
retrieve them. Exempting replies with a backlog would thus have turned the check off for half the run. Instead the wallet gets
the larger schedule that docs/member.md recommends, only while its view as a payee is checked. Nobody else has reviewed this change.

### The upgrade

The order of the changelog works. It lacked a step for wallets, and promised less than holds: light wallets of 0.1.0 work too.
The old audit fails on rule SEAL-1, as the changelog says. In the first run, three old shard nodes logged undecodable blocks,
presumably abbreviated ones, at 50 transfers/s per shard. So staying below 500 transfers/s does not exclude those; no payment was late.
Not tried: new wallets on old gateways, old wallets on pruned blocks, and a gateway that goes back.

### Rule SEAL-1 at 1bd9433

This commit replaced 7f029ba's wait after the zone's timestamp while the runs above were in progress, so they do not cover it.

A seal of 0.1.0 has 2,048 transfers or comes an epoch after its parent. Both new rules accept both, with the same count, so every
old seal stays valid; the audit of 7f029ba's rule passed on both upgraded networks, and 1bd9433 only relaxes that rule.

The bound on settlement holds by reading, and its sums are right. The 150 ms of collection and the wait for the batch's age
overlap, so only the longer counts. A leader that seals other reports cannot restart the collection, because each report keeps
its own arrival time. The margin is now 90 ms, and holds while an honest view takes at most 53 ms. With 20 simulated seeds each,
the slowest transfer took 1,642 ms with stalling leaders and 1,947 ms with censoring ones (1,634 and 1,627 at 7f029ba).

## After the last change to the seal

`scripts/check-promises --seed 1` passed at 11ae41d (1bd9433's code), and at d46f2f0 with 265 payments, 68 faults and a slowest
settlement of 1.14 epochs.

f177dcd was reviewed by a model that had not written it. The `own_view` check is unchanged, but the light payee gets a larger schedule
while it applies. That is accepted because the old expectation contradicts LIGHT-4: a wallet that shows any number of payments at once
must vary its queries. The cost is real, and is in the README's limits.

## Default settings, second devices and the coordinated restart

A model that wrote none of the product made this change. The light wallet no longer has a schedule, so the one of f177dcd is gone.
`own_view` keeps every case that it had before that commit, and adds the other devices of the payer and the payee.

| New promise | Check |
|---|---|
| An id or a wage is paid once from several copies, in turn or at once | `exactly_once`, with a second device of the employer and of the light wallet |
| Every device of a light wallet is exact, also with one operator down | `own_view`, `restore` |
| The mnemonic alone restores a wallet, and `--scan` finds the same | `restore` |
| Refunded wages stay listed until they are paid | `unpaid_wages` |
| A transfer that is saved before the upgrade is minted or refunded, and an unsaved one fails and can be repeated | `upgrade`, `mint_or_refund`, `exactly_once` |
| A light directory of 0.1.0 keeps its money and history, and its requests still pay it | `upgrade`, `conservation`, `restore` |
| Till keys, an invoice's final outcome, `mark-paid`, `recover`, lying operators, payroll layouts and clock corrections | None here; only the crates' tests |

These are all runs that got past opening the accounts. They used seed 1 and the binaries of 2900008, which lack tills and the fixes of
[wallet-review.md](wallet-review.md). Other jobs kept the 32 cores at a load average of 130 to 570. Wallets' proofs are real, and the load's simulated.

| Run | Epoch | Load | Payments | Slowest settlement, epochs | Time | Result |
|---|---|---|---|---|---|---|
| Faults | 2,000 ms | 20/s | 166 | 1.71 | 553 s | No violation |
| Upgrade from e832dc8 | 1,500 ms | 20/s | | | 582 s | Error: 4 ids were unsettled after 60 epochs |
| Upgrade from e832dc8 | 2,500 ms | None | 333 | 2.48 | 818 s | No violation |

In the failed run, a wallet with one note had to repeat 14 refused ids one after another, at a load average of 450. Both loads had
settled completely, and no promise was evaluated. The limit is unchanged. The next run had a longer epoch, and its clients stopped with
the root instead of with shard 1, which leaves fewer refused ids. That record also showed a wrong expectation: without the root, a light
wallet of 0.1.0 reports its payment as `pending`. The script no longer requires `saved` from it.

## With the default epoch and load

`scripts/check-promises --seed 1` passed on the binaries of 57c85d9, which have tills, the new scan download and the fixes of both
reviews. It took 260 s at a load average of 140 to 200, with 1 s epochs, 200 background transfers/s and 151 payments. `own_view` had
2,154 cases, and the slowest timed settlement took 2.01 epochs. The upgrade was not repeated on these binaries.

## Details as of release 0.4.0

### The run

On 2 shards with 5 gateways, 4 scan wallets and a light wallet pay each other without pause, and another wallet pays only across
shards. Their proofs are real. The light wallet and the employer each have a second *device*, which is restored from the mnemonic.
A till issues invoices through the HTTP API, and one wallet pays 4 of every 5 through its own.
Some commands are killed, run twice at once or repeated, on the other device if there is one.

| Phase | Faults | Also |
|---|---|---|
| 1 | None | An invoice is paid under 3 ids, 2 of them at once; an unshield is repeated |
| 2 | In each committee, one node is killed, one paused and one wiped | A payroll is killed on each device |
| 3 | One gateway is also wiped, and later one paused; then everything returns | Both devices continue the payroll at once |
| 4 | All of shard 1 is down beyond `refund_timeout` | Payments go to it, and so does a payroll from both devices. One refunded wage is marked as paid, and another is withdrawn with `--amend`. Refunded payments are cancelled and repeated |
| 5 | Every process is killed right after a payment is saved. 3 nodes of each committee and all gateways are wiped, and those nodes return last | |
| 6 | None | Unsettled ids are repeated. Each wallet is restored, repeats an id from the copy, and sends its whole balance |

The network counts as *healthy* while 7 nodes of each committee and 4 gateways are up.

### The upgrade

With `--upgrade-from`, the old executable runs phase 1, with two light wallets of its own. The coordinated restart of
CHANGELOG.md then replaces phases 2, 3 and 5. Three chains stop before the gateways, so that transfers are in flight:

| Stops | Leaves |
|---|---|
| The root | Transfers that are saved, but not sealed |
| The zone | Transfers and a payroll that are saved, but not reported |
| Shard 1 | Transactions that are built, but not saved |

Every wallet is converted while the network is down. After `devnet up`, a new light wallet and the second devices join, and the
clients pay for one anchor window, so that no unsaved transaction can be saved later.

### The checks

Each key of `promises` has `case_count`, `violation_count` and the first `violations`. A check without a case fails.

| Key | Holds if |
|---|---|
| `saved_is_never_lost` | Every entry that a wallet ever showed as confirmed is in its restored copy, at the same height |
| `conservation` | Each balance equals the intended payments less the fees, and can be spent. Without load, the fees also match the audit's totals |
| `exactly_once` | Each payee has each payment and wage once, with its amount, and nothing else |
| `mint_or_refund` | A payment to the stopped shard is either received or refunded, and can be disclosed only if it is received |
| `unpaid_wages` | Both devices of the employer list exactly the refunded wages, and none once these are paid again |
| `payment_outcomes` | `settled` and `paid` follow the payee's receipt. After `unpaid` or `unknown_payment`, only a repetition or another device pays |
| `payroll_outcomes` | A payroll is `paid` only after its last receipt, and is `paid` in the end. A marked or withdrawn wage is never received, and every device refuses the file from before the amendment |
| `cancellations` | A cancelled id is `final`, and no repetition of it is received |
| `invoice_outcomes` | A till's `paid` follows the receipt and is never revoked, its `unpaid` has no receipt, and each receipt ends as `paid` |
| `settlement_time` | With 10 and with 7 nodes, a scan wallet reports a cross-shard payment as settled within 3 epochs of submitting it |
| `own_view` | After a confirmation, every history of the paying device lists the payment, also while gateways are down. While the network is healthy, so does every history of the payer's other device, and the next history of each device of the payee |
| `restore` | A second device and a restored wallet have the balances and entries of the original |
| `privacy` | No file of a node or gateway holds a private amount, memo, id, address or mnemonic, and the search does find a public amount |
| `audit` | `shardnote audit` passes before and after, with the same supply |
| `exit_status` | No command crashes |
| `background_load` | The load settles, and its history checker finds nothing but the wallets' transactions, with their fees and the unshielded amount |
| `upgrade` | The transfers above are in flight, each process then runs the new executable, and a wallet's balances and history are equal before and after its conversion. The old executable refuses a converted wallet, and its audit fails |

The run ends with `error` if a process exits by itself, or the network does not recover within 60 epochs.

Partitions, clock skew, full disks and corrupt files are left to fault runs. A kill does not drop unsynced writes.
The privacy check reads files, not network traffic. Pruning, key changes, overload, Byzantine leaders, lying
gateways and the query pattern of light wallets are left to the tests.
