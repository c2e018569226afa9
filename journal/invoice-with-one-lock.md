# An invoice is paid with one lock

It supersedes [invoice-paid-by-two-releases](bugs/invoices.md#a-copy-on-020-and-an-upgraded-copy-both-paid-one-invoice), [order-of-previous-build](bugs/invoices.md#an-order-that-commit-95183a9-issued-was-unpaid-or-paid-twice) and
[payer-memo-and-light-orders](bugs/light-wallets.md#a-payers-memo-made-another-sale-already-paid).

## Problem

Every invoice payment of a scan wallet spent a note, its id's lock and its order's lock. Three inputs need the sweep circuit: 78,787
constraints instead of 21,133, a 43 MB key instead of 11 MB, and a publicly different shape. The second lock existed for copies on 0.2.0,
which protocol version 3 refuses.

## Options

A payment must conflict with another of its id, with another of its order, and with a cancellation by a copy that knows only the id.

| One lock under the default id | Result |
|---|---|
| The id's | Two addresses of one order have two ids, so two copies can pay both |
| The order's, with the old default id | This was the first plan. The id is a hash of the address, so a cancelling copy cannot derive the lock |
| The order's, with an id that derives only from the order | Two sales with one order tag and other terms would share an id, and the second would be refused |
| **The order's, with an id that contains the order** | Chosen. `invoice-` is followed by 7 bytes of the order's digest and 5 of the address's |

The order's locks are now ordinary locks of the id `invoice-<order>`, counted from the nullifiers of saved transactions. Release 0.3.0 counted
payments to the order's addresses, which a cancellation does not have. The two kinds of lock never conflict, which is safe because a lock
needs an anchor of block version 4, and that version expires all earlier anchors. An invoice that 0.3.0 paid is in the history, which refuses
it, and a directory that has its old default id keeps using that.

## What stays a sweep

An invoice under a chosen id, or in a payroll, still spends two locks. The id and the order are independent, and one nullifier cannot
depend on each alone.

| Option for a chosen id | Why not |
|---|---|
| Only the order's lock | Two copies could pay two invoices under one id, and every cancellation would have to wait 120 epochs |
| One lock for the whole wallet, like a head | One pending payment would block all others |
| A first transaction that binds the id to the order | Two fees and two blocks |

So `POST /v1/payments` accepts an invoice without a key. The test checks the shape; latency was not measured.
