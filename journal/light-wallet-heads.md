# Light wallets with a head note

This replaces the design of [light-wallet.md](light-wallet.md).

## Problem

Trials of the first light wallet under default settings gave wrong answers:

| Trial | Result | Cause |
|---|---|---|
| A vendor is paid 30 times | It showed 6 | A sync had a fixed size |
| A copy of a wallet that holds 69.99 | It showed 169.99, and paid one id twice | No table shows nullifiers, so a copy took the other's change for income |
| A backup from before an invoice | It missed the payment | The lookups depended on local counters |
| One of 4 gateways, or the zone, is down | No payment completed | A payment needed a query |
| A restore after a year | 740 GB (extrapolated) | It scanned the ledger |

## Options

Only the chosen option of each row was built.

| Question | Rejected | Chosen |
|---|---|---|
| How a copy learns of spends | A nullifier table: 2 billion entries a year. Refusing a second copy: a lost phone's backup is one | Every transaction spends the previous change, whose memo lists the other inputs. It limits a wallet to one transaction at a time |
| More payments than a sync holds | A backlog: the balance is wrong until the user acts | Further rounds. The entry gateway learns a volume class |
| Storage | A key-value store of its own, which would repeat notes, history, ids and payroll matching | The core's store, with 9 more tables |
| A sync and a payment at once | A lock between processes: a paused process blocks the others | Either commits first. Complete tree groups never change, so one more path connects the two checkpoints |

## Changes to the modelled rules

The rules were first checked in an abstract model, without cryptography, paths or operators. The code differs from that design as
follows. None of these changes adds anything to the ledger.

| # | Change | Reason |
|---|---|---|
| 1 | A request's diversifier is a 48-bit nonce and a 32-bit MAC of its key index, instead of 80 random bits (TAG-5) | A restored device must also see that a hit used another request's tag key |
| 2 | A restored device starts issuing in the middle of each gap | It repeated the tag keys of unpaid requests. Now the first 8 standing requests and 16 invoices differ from those of the original. Two restores still collide |
| 3 | `address` keeps its index until that is used, and then takes the next by TAG-4. Its nonce is zero | The lowest unused index may already belong to a named request |
| 4 | Head counters are kept for each day, and every day is searched from its own counter | A clock correction (BLOCK-2) can make a later head's day earlier. The wallet could not have paid until the wrong date |
| 5 | Every round fills its free capacity, in proportion to each sequence's length so far. A match beyond the limits is ignored | A wage at standing index 9 needs 11 further lookups, more than the second round's 8 |
| 6 | The second round is cut to 8 lookups, instead of growing | It leaves two visible classes |
| 7 | A sync's checkpoint must reach the heights that its peers report, and is fetched again if not | An entry gateway that lags by less than 3 epochs would hide a settled payment. It costs a second manifest on a busy ledger |
| 8 | After a wrong reply, the wallet omits each peer before the entry gateway | It shares the scan wallet's failover, and shows its IP address to fewer operators |
| 9 | A payment whose checkpoint looks old asks 2 more gateways | Otherwise a stalled entry gateway supplies an expired anchor. A device with a clock that is ahead always asks them |
| 10 | A transaction that stays pending for 15 epochs causes a sync | Gateways could withhold a conflict until the anchor expired |
| 11 | Half of a check's lookups rotate through all tags. A sync follows 8 epochs without a successful check, not each failed check. No message reports a hit that leaves the window unread | The window holds 30 epochs, so rotation also finds the invoices of other devices. The sync every 300 epochs finds the rest |
| 12 | A disclosure carries no counter. The verifier tries 32,768 for each day | Disclosures keep their format |
| 13 | A recovery leaves notes that are worth at most the fee, and stores the others before it spends them | Dust would cost fees. After an interruption only that device shows the notes, until it spends them |
| 14 | A note that is found after the head that lists it becomes income, and reduces that head's `recovered` entry | The history then equals that of a restore |
| 15 | Applied notes are remembered by 8 bytes of their nullifier, and a head's memo omits dummy inputs | One table serves both lookups |
| 16 | The first day is the day before the earlier of the checkpoint's and the device's time | A chain that is dated ahead would hide the first payments from a restore |
| 17 | The `Decided` event also proves that no earlier epoch holds the batch | A gateway could have named a later epoch, which makes the payment's disclosure invalid |
| 18 | Random lookups fill each round, and the uniform wait of a payment lasts 10 epochs | See [privacy-test.md](privacy-test.md#light-wallets-and-tills) |

## Wrong guesses

- Equal shares of a round's free capacity seemed enough. With 1,000 paid invoices, each invoice's next counters took nearly all of
  it, and the search needed 26 rounds. With shares by length it needs at most 8.
- A conflict seemed certain to be reported. When the mock gateway withheld it, a stale device waited for 120 epochs and then failed
  the payment. That led to change 10.
- About 1 in 300 random schedules failed because operators dropped the manifest's window during a sync. A sync now commits the closed
  days and starts again.
- The named tests seemed to cover the rules. Of 14 bugs planted one at a time, 4 passed all of them: no delay after midnight, no
  lookup of undecided heads, only the first occurrence group, and no connecting path. Each now fails a test.

## Measurements

On a 32-core machine with a load average of 60 to 200 from other jobs, so no times are given. The first three rows use simulated
time, real queries and witness checks without proofs. The first two come from temporary instrumentation.

| | Result |
|---|---|
| SQLite instructions for the 11th, 101st and 301st payment, with as many incoming ones | 3,285, 3,312 and 3,288 |
| Memory of an open wallet in `MemoryStorage`, over 1,000 copies | 174 KiB |
| Calls of one payment through the library | 2, to one gateway |
| `light_wallet_is_exact_on_every_device` with 5 rounds, real binaries and real proofs | Every balance exact |

[wallet-review.md](wallet-review.md) has the review of these rules, and the tests across a clock correction.

## Details as of release 0.4.0

### Requests and tags

Each request has its own tag key. Its payer derives a one-time key from the tag key, the day and a counter, and signs the output's
commitment with it. A copy of that tag on another output recovers another key, so it costs the payee nothing.

| Tag key of | Every device looks up, for each day |
|---|---|
| A standing request | All indexes up to 16 after the highest one that was paid |
| An invoice, which lasts at most 7 days | In the 8-day interval of that day and the next one: all indexes up to 32 after the highest one that was paid |
| The head | The counters after the heads that it has applied, and the heads whose batch it has not seen decided |

For each request the wallet looks up the counters from 0 until one is missing, with all their occurrences. So it finds a request
that many payers share, and a retry after a refund.

A device that has issued all 16 or 32 indexes syncs. If that frees none, an invoice that expires in the current interval takes the next
interval's, and any other request repeats an index. Such a request is received like
any other, but `request` warns and reports `linkable`: its holder and the holder of the earlier request share a tag key. A restored
device starts at a random index in the upper half of each gap, because it cannot know the unpaid requests.

The days of tags and intervals are days of ledger time, so no wrong clock hides a payment. A payer refuses an
invoice of an interval that the payee does not look up yet (`request_dated_ahead`), as when the payer's shard has been cut off for days.

### Reading

| Read | Used by | What it reads |
|---|---|---|
| Complete sync | `balance`, `history`, `sync`, `requests`, `restore` | Every tag table since the last sync, the matching rows, and the *tail*: the home shard's blocks that it has not minted yet |
| Background sync | `sync --background` | Only the days that have ended. It reports `stale`, and makes the next complete sync short. |
| Wait for any payment | `watch`, `serve` | A stream of certified records with 8 slots. A complete sync runs at the start, every 30 epochs and after a gap, and finds what the records have missed. |
| Invoice wait | `request --wait`, the web wallet | The same for a time that is chosen in advance, with 4 slots. Its result is that of a final complete sync, which the library's `watch_request` omits. A new sale needs 1 slot and no first sync. Unless its expiry is chosen, it has no final sync either, and its result is `stale`: a payment that it shows is certified, and `requests` finds any other. |
| Scan | A device that was set up with `--scan` | Every output, from any one gateway. It counts the same tags as the other devices. |
| Recovery | `recover` | Every output of some days, by trial decryption. It merges the notes that no lookup found into the head. A note whose tag only skipped a counter counts for its request on that device; the rest, and all of them on other devices, are listed as `recovered`. |

A sync queries each tag table twice for 128 lookups, and fetches 16 rows. It continues with 512 at a time until nothing is
left. A long sync or a restore commits every 32 closed tables, and resumes there. Because of the tail, same-shard payments and the
spends of other devices are visible while the zone or the root is down.

Each complete sync starts with a read fence. A payment needs none, because its head conflicts with any
transaction that the device has not seen. During a wait, a fence every 3 epochs decides whether the wallet is `stale`. The wait of a new invoice is stale until its first
sync, and fetches fences only while its stream is 2 epochs late.

`serve` syncs before it calls a payment id unpaid or unknown, because a wait does not see the payments of other devices. For the same
reason, it and `request --id` sync before they return an invoice, except with `new_sale` or `--new-sale`.
Only a complete sync gives an exact balance, fails a transaction, or shows an invoice as expired. The 8 slots go to the newest unpaid invoices and to at least 2
standing requests. A payment to any other request, such as one of another device, can wait for the next sync.

### Operators

The viewing key determines an order of the network file's operators. The first is the *entry gateway*, the only one that the device
connects to, and the next 3 are its *peers*. With 5 operators, any one may be down or lie.

| Failure | The wallet |
|---|---|
| The entry gateway is unreachable, or silent for 3 epochs | Uses the next operator |
| It has answered no request for a checkpoint, or no submission, within 1 epoch | Also asks the next operator, and continues with the first that answers |
| It stays behind the height that its peers report for 3 epochs | Uses the next operator |
| No gateway has answered for 30 s when `--wait` or `--timeout` has passed | Ends the wait with an error |
| It is silent for 1.5 epochs during a wait | Continues the wait at the next operator, without a gap |
| A peer is reported unreachable | Replaces that peer |
| A reply is wrong | Omits each peer in turn, and then the entry gateway |
| A payment's checkpoint is more than 3 epochs old by the device's clock | Asks 2 more gateways, and takes the newest |
| A certified block contradicts one that the wallet has verified | Tries the other gateways. If the nodes confirm the conflict, it answers only `history_conflict` from then on (rule WALLET-4) |
