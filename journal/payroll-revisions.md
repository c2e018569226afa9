# A payroll is a revision on the ledger

**Problem.** Three copies called a payroll `paid` with 1 of 31 wages. Release 0.3.0 recorded only a wage count, the newest count won,
and a repeated old file lowered it. Nothing on the ledger told a deliberate removal from an outdated file. The wallet also guessed which
refunded wage an edited row corrects, in four matching passes and with stored names, and whether another copy was still running. Each
earlier fix (the other `payroll-*.md` entries) added one more guess.

**Decision.** A wage is exactly its address, amount and memo. The ledger holds a numbered revision with a keyed digest of the wages, and
only `--amend N` withdraws one (LOCK-6, LOCK-11 to LOCK-13).

## Which lock orders revisions

| Option | Extra fees, one lane | Extra fees, n lanes | Result |
|---|---|---|---|
| A lock `("revision", id, n)` | Append 1, amendment 2 | Append 0 or 1, amendment n + 1 at most | The first design. A payout has two inputs, so no payout could carry a revision after the first |
| Lane 0's next lock (chosen) | 0 if a wage is due, else 1 | Append 0 or 1, amendment n at most | The revision is lane 0's barrier, and a cancellation is the same transaction as for a single payment |

The fees leave out the splits that fund the barriers. An exhaustive model with two copies, three files, kills, restores and four
commands passed in 1,400,255 states with lane 0's lock, and failed without any one of its 14 other mechanisms. It was written by a
model, and omits funds, heads and the migration. The cost of the choice is that a revision conflicts with another copy's payout in
lane 0, and is planned again.

The revision is in the first transaction of a run, also if that is a split. In a payout alone, it would leave the old revision `paid`
for as long as the splits take.

## Where the record is

It has 34 bytes, in the memo of the change. A light wallet's change is its head, whose memo lists up to 7 spent notes. The first design
limited that transaction to 4 notes. But every transaction of a payroll has the payout shape, which spends one note besides the head,
so 48 bytes are free. That left room for the total, which view-only copies show.

## Choices in the status

- `incomplete` means `wait`. The earlier `unpaid` needed a guess at whether another copy was running. `cancel` gives the final answer.
- A failed attempt is known to one directory only, so it counts as unsent, and the wage result `failed` is gone.
- A run that saved nothing changes no status, even in its own directory. Otherwise two copies would disagree. `payment` names the
  revision, and says if the directory's last file had other wages.
- A wage that was refunded before an amendment may be withdrawn, and only a copy with the file can tell. So it never makes the status
  `refunded`: that would differ between copies.
- `--amend` under an id without a revision is refused. With a mistyped id it would have paid the whole file again.
- A restored copy of an interrupted payroll cannot verify an append from its history. The first rows of the file are a third candidate
  for the digest, so rows that are added at the end need no amendment.

## Old payrolls

A repeated payroll of 0.3.0 that the ledger already shows as paid saves no revision, so the repetition stays free. One of 0.2.0 has no
count on the ledger, and its repetition saves one, which ends `unknown` on every copy. That replaces the view-only dry run, which
trusted any file.

An interrupted old payroll first accepted any file with every attempted wage and enough rows, so an outdated file could withdraw an unsent
wage without `--amend`. The migration now keeps the wages of the directory's last file, and a run must have them all. A copy without them still
accepts the file. Demanding `--amend 0` there was built first, but it breaks the documented repetition after a restore, and the user would have no more facts than the wallet.

Schema 11 kept only the newest count of a payout. If a count fell between two payouts, and neither a split nor the directory's own last
run had the higher one, a migrated directory keeps the status of 0.3.0 while a restore says `unknown`. Only a rescan could find it.

That rescan was rejected. Schema 11 does not show which payrolls lost a count, so every wallet with a payroll of two payouts would read
the ledger from genesis before its next payment, and a light wallet has no rescan. Fetching only those payouts' blocks would show a gateway
the wallet's transactions. Calling them all `unknown` would be false for almost every one. Neither status lets a wage be paid twice.

## Wrong guesses

- The first test of a barrier passed its payout nothing to overtake: the amendment had spent the payout's note, as the smallest
  sufficient one. The tests now give the amending copy a smaller note, and the same setup shows a `conflict` without the barrier.
- The first seeded model ended half of its steps `settled`, and made 1 mark in 57 seeds. Amendments now add rows too.
- The model drew addresses outside its seed, and addresses decide the lanes. They now derive from the seed.

**Tests.** `wages::revisions`, `wages::legacy` and `wages::model` of the wallet, and `revisions` of the light wallet.

The test of the old file fails on the code of 0.3.0 with `settled paid`. Four mechanisms were then removed one at a time, against
six directed tests and the two seeded ones:

| Removed | Directed tests that fail | Seeded tests that fail |
|---|---|---|
| The explicit amendment | 3 | 2 |
| The barrier | 3 | 0 |
| The revision check when a queued payout starts | 1 | 0 |
| The refusal of an append after an amendment | 2 | 0 |

The seeded model reached no `conflict` in 47 seeds, so only the directed tests cover a payout that overtakes an amendment.
