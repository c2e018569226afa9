# Tills

## Problem

A till was a view-only wallet. It listed the shop's wages of 910.00 and 2,450.00 and could disclose them. A till restored from a
backup gave a paid order a new address, and the customer paid 25.00 for 12.50. An invoice went from `expired` to `paid`, so a cashier
could not tell when to take cash.

## The till's key

| Option | Result |
|---|---|
| Share the incoming key | Every till reads all sales and all change, and so the balance. |
| Give the till `nk`, so that each invoice has its own `owner` | The till sees when its sales are spent. |
| Match only tags | A payment of 0.01 looks like a payment in full. |
| An incoming key for each till, and one fixed `owner` | Chosen. The circuit and the nodes do not change. One till's invoices are linkable. |

Each till costs the shop one more trial decryption. A prototype took 35, 71 and 177 µs for an output with 0, 1 and 4 tills. The final
code was not timed. Because of that cost a restore cannot try a range of unused indexes, so the ledger records each till: adding and
retiring one spend a derived dummy input. Two copies that add a till at once conflict on it, and the loser takes the next index. The
name is in the transaction's memo, which makes `till add` idempotent and lets a restore print the key again.

The first plan was to stop a scan at the block that adds a till, and download from there again. That request would show the gateway
which block it was. Instead the scan first reads a segment's nullifiers, and then decrypts with the resulting keys. For the same reason
the key holds only the hour of that block. A till still recognizes the one transaction that retires it.

## The final answer

A payer refuses an invoice that expired before its anchor. The anchor lasts 120 epochs, and the root refunds a batch that it seals
more than 10 epochs late. So the answer is final 130 epochs after the expiry, but only once the shop has minted a seal of that time.
The shop's own block time is not enough: a shard that is cut off keeps making blocks, and mints an accepted payment later.

A shard header has the active time of its minted seal, not the timestamp, and a light wallet does not read every seal. Active time
equals real time except across gaps of more than 2 epochs. So a root status that is less than 2 epochs ahead of the mint gives a
lower bound on the timestamp, for both kinds of wallet and without a new request.

`expired` keeps its meaning, and `outcome` is a new key, because a new status would break programs that list the statuses. The wait
of 130 epochs is long for a queue. Shortening it needs an expiry in the transaction, which would show observers that it pays an invoice.

## Cursors

| Option | Result |
|---|---|
| Refuse a cursor above the last sequence number | A lower cursor of another directory still skips sales. |
| Put a database id in the cursor | A backup has the same id and renumbers. A replaced till could never resume. |
| Use the payment's id | Light wallets find payments in different orders, and the cursor is no longer an integer. |
| Sequence number and a 24-bit checksum of the incoming payments up to it | Chosen. A wrong cursor passes once in 16 million. |

A till has only incoming entries in ledger order, so its cursors work on every copy. A restored shop numbers its own payments
differently, and usually refuses.

## Backups

A copy of `wallet.sqlite` during `serve` had 1 of 3 requests, because the rest were in the write-ahead log. The wallet now checkpoints
the log after each request, the only data that a scan cannot recover. A plain copy that overlaps a checkpoint can still be torn, so
`backup` uses `VACUUM INTO`.
