# Tills that read by tags

## Problem

A till scanned every output: 1.8 GB on a normal day, and 13 MB/s at the peak. No shop's link carries the peak, and each 100,000 tills
would cost the gateways 13 Gbit/s (derived).

## Options

All figures are derived.

| Tag keys | Verdict |
|---|---|
| A light wallet's series, with intervals of 8 days | A sync looks up every used index twice. At 1,000 sales a day that reaches 16,000 lookups every 30 s, which is more traffic than scanning |
| One key from each invoice's id, as for its address | No gap limit and no reuse, and a sync of constant size. But a restored till, or a backup that is put back, cannot list the ids that it lacks, and would call a paid order unpaid |
| One key for all invoices | Every payer starts at counter 0, so the ledger links all sales |
| Series of 15 minutes | 3,072 lookups for each missed day |
| **Series of one hour for invoices of up to 10 minutes, and the light wallet's for longer ones** | Chosen. A running till looks up 97 or 129 keys and 2 for each sale of the hour; a missed day takes about 870 |

The series of an invoice depends on the till's newest shard block, not on the newest root block that it knows. While the home shard is cut
off, a same-shard payment can have a ledger time hours before the root's, and a sync would omit that hour as being in the future.

## The scheme belongs to the till, not to the device

A device that issues invoices without tags makes every later restore by tags incomplete. So the transaction that adds a till records its
scheme, in the address of the output with its name, and every copy of the shop prints the same key. The first idea, to give tags to every
till that a block of version 4 adds, left no till that scans for a network with fewer than 4 operators.

A till that reads by tags sees no nullifier, so the retiring transaction tags one output for it.

## What it costs

- At the normal load, a polling till saves little: a stream of records and a sync every 30 s are of the order of the 21 kB/s of scanning.
  The gain is at the peak, and after a pause.
- It needs 4 operators, and the size of its syncs shows a coarse count of sales. `till add --scan` keeps the earlier behaviour.
- A light wallet's `serve` syncs before each invoice with a chosen id. In a till that would show the time of every sale, so a polling till
  checks the id against its store. It can miss another running copy's payment of the last 30 epochs. Two running copies with the same
  order ids were already unsafe, because the first may issue an id just before the other's is paid.

The traffic of a till was not measured on a running network.

## Details as of release 0.4.0

A till reads like a light wallet that has no head and no standing request (rule TILL-6). Its addresses are those of a
scan wallet, so the shop finds its sales by scanning.

| Tag key of | The till looks up |
|---|---|
| An invoice that expires within 10 minutes | For each hour of expiry in which an unread payment is possible: all indexes up to 32 after the highest one that was paid. That is one or two hours in a running till, and 25 for each day that it has missed |
| A longer invoice | The two series of a light wallet's invoices |
| Its retirement | One key, under which the shop tags an output of the retiring transaction |
