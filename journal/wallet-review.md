# Review of the wallets' money rules

A model did this review; it is not a human audit. That model wrote none of the reviewed code. It also wrote the fixes below, and
nobody else has reviewed those.

## Problem

Payment locks, the light wallet's head, the tables, till keys and the payroll reader were new, and differed from their modelled
designs. The review read them for a sequence that pays twice, hides or repeats a payment, locks money, misreads a wage or wrongly
shows `settled`. It assumed a lying gateway, a malicious payer, several devices and clock corrections (BLOCK-2). It left out privacy
and the cryptography of queries.

## Findings

Each has a test that failed before its fix.

| # | Sequence | Result | Fix |
|---|---|---|---|
| 1 | A phone pays just after midnight, the clock goes back by 200 s, and it pays again. The second head's table closes first, and a tablet's background sync reads it | The tablet ignored that head and moved its cursor past it. It showed 89 of 12 after a complete sync | Rule HEAD-7 |
| 2 | A light employer plans a refunded wage that needs a sweep. Another device marks it as paid, and the mark is refunded too | The sweep's conflict caused a sync, and the old plan then paid the wage | A payout is planned again if its id's history has changed, as in LOCK-3 |
| 3 | One peer attests a height that does not exist, or is one block ahead | The honest entry gateway was blamed for a conflicting history and replaced | Only a checkpoint below the stored height can show such a conflict |
| 4 | A till is added while the chain is dated ahead, and the time is corrected | The till showed a sale as paid, and the shop dropped its note | The shop compares heights |
| 5 | The same correction | A new invoice was `unpaid`, which tells the cashier to take cash, and then `paid` | A correction resets the time of REQ-2 |
| 6 | A CSV row has an unquoted `1,234.50` before an empty last cell | It was read as 1.00 | Empty surplus cells count if the amount may be split |
| 7 | A second table in one file has its amount and hours columns exchanged | 80 hours were read as a wage of 80.00 | Rows below such a header are refused |
| 8 | A light directory of 0.1.0 lacks another device's refunded attempt of an id that it paid later | Its rescan listed the refund last, so repeating the id paid again | A rescanned attempt keeps its sequence number only if that keeps the order |

Expiry also ignored heights, so a transaction that was pending at a correction kept its notes until the wrong date. That was found
and fixed independently during the review.

For finding 1, tables could instead close in ledger order. But then one batch that is dated a year ahead holds back every cursor.
Storing the unlinked head needs its payer records and its tree path, and thus a second way to apply a head. Reading the table again
costs nothing without a correction. A holder of the viewing key can forge such a head, which stops background syncs until the next
complete one.

We wrongly guessed that finding 3 would fail a sync. The balance stayed right, because the wallet tried entry gateways until one omitted the liar or was the liar.

## Accepted by reading

| Rule or change | Reason |
|---|---|
| LOCK-1 to LOCK-5 | A payout is planned only at the sequence of its layout, or after its lane's earlier payouts are saved with the same wages. Only saved boundaries are stored |
| HEAD-2 and HEAD-3 | `rho` binds a head to the home shard and its predecessor. A payer without `nk` cannot aim for a nullifier prefix |
| TAG-2 | Only saved outputs count. Two copies that take one counter are found as two occurrences |
| `settled` | It needs the mask under a certified receipt root, and a certified mint of that epoch by the destination |
| A window ends at any recent seal | The wallet requires it to reach the minted leaf count, the peers attest it, and later leaves are dropped |
| Payer records have their own manifest | It has the same pages and is attested alike. A record must open its certified output |
| Batches that do not match their root are omitted | REPORT-4 refuses them from block version 2, and earlier blocks have no signed tags |
| A query covers at most 2^20 rows | A missing row fails the read instead of counting as empty |
| Future-dated days close at once | Sound for income. For heads it is another cause of finding 1 |
| Changes 1 to 17 of [light-wallet-heads.md](light-wallet-heads.md) | Change 4 needed finding 1, and change 7 had finding 3. No sequence was found against the others |

The findings that the review made only by reading are in [wallet-dates.md](wallet-dates.md).

## Second review: dates, waits, standing queries and the operator list

Another model read these, and wrote the one fix. This is no outside audit either.

One gateway could make a scan wallet mark all honest ones as failed for 10 epochs. It claimed 5 future blocks and served them slowly,
so the others' earlier tips looked stale. As the only source of statuses, it could then see which payers keep waiting, and thus pay
across shards. A round's duration no longer counts as lag. `claim_of_future_blocks_does_not_exclude_honest_gateway` failed before.

| Accepted by reading | Reason |
|---|---|
| TAG-3 and TAG-4 | An index is issued only within the limit of its request's day, and tables close in the order of days |
| KEY-3 and TILL-1 | The start is below the active time at creation, which never decreases. No release wrote a first day by the former rule |
| REQ-2's device clock | It only lowers the final time, so a slow device delays `unpaid` |
| One commit for concurrent requests | Replies follow the commit and the checkpoint. A failed or cancelled commit makes the others repeat their idempotent requests |
| TICK-2 and TICK-3 | An honest operator masks only its own table's header. The salt depends on the seal's digest, so a payer cannot prepare a collision. No error depends on a record |
| TICK-4 | An attested amount reaches neither `received`, the outcome, the balance nor the history |
| LIST-1 and LIST-2 | Only a higher number is stored. `a_replaced_root_key_approves_no_operator_list` is new, and passed at once |

Still open, all by reading:

- A scan wallet drops gateways that answer a quarter of an epoch after the first. One that is that much faster than all honest ones
  can still withhold the statuses. Waiting for all whenever statuses are old would slow every poll while the root and a gateway are down.
- A removed operator that is a wallet's entry gateway can withhold the new list for as long as it serves that wallet.
- 7 replaced root keys can give a list with the greatest number to a wallet that has seen none of their changes. It must then be restored.
- `operators approve` keeps no record, so only its operator prevents two lists with one number.
