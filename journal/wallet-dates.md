# Wrong dates, and tag keys on several devices

## Problem

[wallet-review.md](wallet-review.md) found by reading that a wrong clock can hide a light wallet's payment until `recover`, and can
make a restore start too late. Two devices could also issue one tag key. The tests run in simulated time, without proofs.

## A tag that the payee does not look up

An invoice that is issued while the shard is dated ahead lies in a later interval. A payer whose shard is dated behind can use an
index that only a hit of a later day allows.

| Option | Result |
|---|---|
| Read earlier tables again when a hit raises a limit | Not built. The further queries would show the hit |
| Count a hit for issuing only once its table is closed | Not built. It allows 32 invoices a day |
| The payer refuses an expiry more than 8 days ahead | Not built. It leaves the second case |
| The request names its day, and the payer refuses an earlier anchor (TAG-3) | Chosen. It adds 2 bytes, and covers both |

The review had accepted that a future-dated table closes at once. That was wrong: a background sync read it before the open table
with the hit that raises its limit, and moved its cursor past the payment. Earlier days now close with it.

## The start of a restore

A binary search over timestamps can end in a backdated stretch after the wallet's creation. No sample of headers excludes one.

| Option | Result |
|---|---|
| A running maximum of the timestamps in every header | Not built. It changes the block format |
| Require both the timestamp and the active time to be early | Not built. Active time lags by the root's downtime, so a stretch soon after the creation still passes |
| Define the first day by active time as well, and search by that (KEY-3, TILL-1) | Chosen. Active time never decreases |

A light wallet's first sync now starts earlier by the root's total downtime. Operators still locate a day by date, as the first
page that ends on it or on one of the next 8 days. That fails only if no page ended in those 9 days, and the root's clock is later
set back into them. `recover` takes dates from its user, and searches by timestamp.

## One tag key on two devices

A collision cannot be made improbable. Devices share only the ledger, which does not show an unpaid request, and each must find
every request with about 80 lookups. So two restores choose from the same 16 or 32 indexes by the same distribution, and collide with a
probability of at least 1/16 or 1/32. A probability of 1/1,000 would need 3,000 lookups in every table. Publishing each device's
index in a head would cost a transaction, which a view-only copy cannot make.

A uniformly random index would reach that bound. But a paid index adds as many lookups as it skips, and more than about 15 exceed
the fixed rounds, which shows the payment. So only a restored device's first index of each series is random, within a quarter of
the gap. Two certain collisions are gone: both devices started every new interval at 0, and both continued after the highest used index.
