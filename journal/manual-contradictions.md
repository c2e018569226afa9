# Contradictions in the manual of 0.4.0

Two models that listed the promises of 0.4.0 found sentences that contradict each other, and a third that reviewed its design found false ones.
Another model compared each with the code and the manual before release 0.5.0. A sentence was corrected only if the product is right, or if no
fix exists.

## The ledger

| Contradiction | Outcome |
|---|---|
| The changelog of 0.4.0 says that a transfer that cannot settle in time is refused, but overload makes some late | Sentence. Admission predicts from finalized blocks, so it cannot see an overload before about 0.4 s ([admission](admission.md)). `delivery.md` now says "predicted", and names saturated machines too |
| It also says that a slow fourth seat costs no capacity while 3 are down | Sentence. With 7 voters every certificate needs the slowest, which `timing.md` says. [slow-voter](slow-voter.md) has the loads that were carried |
| `operations.md` forbids deleting `.wal` files, and advises it after a snapshot. It omits `node.key.batches` | Sentence. The rule is about current files. A restored batch journal holds no vote, so it stays |
| A node that does not vote may restart at any time, but not before it signs a recovery | Sentence. After a lost log it signs only a record from its current start, so that no record is used twice (RESTART-1) |
| The log needs 256 MiB, but can grow without a limit | Product, for [wrong clocks](bugs/wrong-clocks-fill-the-log.md). The growth beside a Byzantine node remains, because a node that forgets a vote can sign twice. `node.md` names it |
| A clock that is half an epoch wrong counts as failed, but TIME-8 accepts an epoch | Sentence. It *can* count as failed, and `timing.md` now has TIME-8 |
| A shard's bit is cleared after 10 epochs without a mint, but MASK-6 keeps it | Sentence. The exception avoids refunds |
| A violation means that 7 nodes signed something invalid, but forged proofs can fail the audit too | Sentence |
| A backup loses 10 s at most, but `BackupStale` fired only above 60 s | **Product.** A backup that stayed 20 s behind raised no alert. The threshold is now 10 s for 5 minutes. The alert's test `a backup that stays 20 s behind` failed before |
| `tree_filling` is critical from 95%, but `TreeAlmostFull` pages from 80% | Both are right: a new tree takes months, and `status` must not fail while payments work. `monitoring.md` now says so |

## Wallets

| Contradiction | Outcome |
|---|---|
| An id is paid at most once, but 4 colluding operators can make a light wallet pay again | Sentence. A light wallet cannot prove the absence of a payment without reading the ledger. `wallet.md` names the assumption |
| An answer covers everything saved before the question, but not unminted payments, nor all answers of a light `serve` | Product, for [histories and sales](bugs/served-history-not-stale.md). A light server's balance and `wait` come from its last check, which `wallet.md` says. It now also says that another shard's payment counts from its mint |
| An `unpaid` invoice stays unpaid, but another copy's invoice can make it `paid_late` | Product, for [one copy](bugs/final-unpaid-turns-to-wait.md). For two copies, see [order-with-two-expiries](bugs/order-with-two-expiries.md) |
| Every copy computes the same status of a payroll, except an old one. LOCK-13 lacks `failed` | Sentence. Release 0.3.0 put no revision on the ledger. `failed` is the status in the one directory whose only transaction has failed, and LOCK-13 now has it |
| `--yes` pays a finding only if confirmed, but needs nothing for a joiner, a leaver or a repeated payroll | Product, for [a repetition](bugs/payroll-repeated-under-another-id.md). Joiners and leavers are ordinary, and the sentence now says so |
| `--confirm` fails for a refunded sale, but a till saw no refunds. A till's key restores "every sale and refund" | Product, for [the confirmation](bugs/till-confirms-refunded-sale.md). A till must not learn a refund's amount, so the second sentence is corrected |
| Repeating a `failed` id pays again, but not that of a clear transfer | Sentence. That id derives from its transaction (LOCK-8) |
| Two lists of what a disclosure shows differ | Sentence. `privacy.md` was complete. The disclosure of a [refund](bugs/refund-disclosure-opens-purchase.md) now shows less |
| No log holds an amount, but commands print some on stderr | Sentence. Those are prompts and results for the user, and PRIV-1 is about log events |
| The old mnemonic sees nothing that the new wallet does, but `--to-shard` derives the new keys | Sentence. The derivation lets one mnemonic recover both wallets |
| WALLET-2 releases notes only after the anchor window, but a transaction also fails when it loses to another | Sentence. Both need a certified block |
| Paying needs one operator, but a light payroll, a sweep and an invoice with a chosen id needed 4 after 128 MiB | Product, for [the payroll](bugs/light-wallets.md#a-light-wallets-payroll-needed-4-operators). Also for the sweep. For the invoice, see the [known issues](../README.md#known-issues) |

## False sentences

| Sentence of 0.4.0 | Outcome |
|---|---|
| README: "proofs were simulated, and every node verified every proof" | Rewritten. A node verifies only its own shard |
| README: "the gateways that took the other transfers 14" | Removed |
| The README's known issues omit memory | Product: [allocator](allocator.md). `memory.md` has the bounds |
| `backup.md`: "its last 10 s at most" | Product: [backup-slow-gateway](bugs/backup-slow-gateway.md) |
| `growth.md`: "every program learns it" | Product: [fee-collection](bugs/fee-collection.md). The advice to run `config update` first had outlived that fix, and is removed |
| `claims.md` and `known-issues.md` each had the record of one run, and the latter had one issue twice | Rewritten or removed |

## `send --all` left 0.01

The upgrade check found this twice. Adding a till saves a note of 0.01 in the shop. A payment spends up to 7 notes, and each further 7 cost a
sweep. If that note alone would need one more sweep, it is worth exactly that fee, and `--all` leaves it. On a devnet, a shop with 7
sales and a till kept 0.01, and one with 6 kept nothing. The payee gets the same amount either
way, so it is no bug. `wallet.md` now says so, and the check accepts exactly that remainder, and only in the shop.
