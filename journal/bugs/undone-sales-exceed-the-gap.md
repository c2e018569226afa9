# A restored light wallet misses an invoice that follows over 32 undone sales

Open. A model that reviewed restores found it, and `restored_light_wallet_finds_an_invoice_that_follows_undone_sales` shows it.

**Cause.** A device looks up 32 invoice indexes after the highest paid one (TAG-4). If a record undoes the payments in between, an invoice that is
still payable lies beyond them. The wallet that issued it has read the abandoned blocks, so it must be restored.

**Why no lookup fixes it.** The mnemonic and the new branch are the same for any number `k` of undone sales, except for the one output under index
`k`. That output is indistinguishable from the others until its key is looked up. So a restore looks up the same finite set of keys for every `k`,
and misses the payment for some `k`. A restore from an early increment can undo any number of sales.

| Option | Verdict |
|---|---|
| A larger gap, always or after a record | It moves the threshold. Every light wallet would pay for the lookups, because all devices must make the same ones (TAG-6) |
| Trial-decrypt the 7 days after each record, in every restored wallet | Complete, and what `recover` does. Each phone would download those days of the whole ledger, although almost none has had 32 sales in the undone seconds |
| Take the highest index from the old directory | Other devices and later restores would lack it, and their balances would differ |
| The invoice names the block of its issue, and payers refuse one that a record abandons | Incomplete. A payment that another shard saved before the record survives, while the earlier same-shard sales are undone |
| Bound `k` by the time between the last surviving block and the record | An index can grow by 32 in each epoch, so one hour needs 115,200 lookups for each series and day |
| A restored wallet is `stale` after a record, until `recover` has run | True, but it cannot tell whether it has lost any sale. So every older wallet that is restored after a record, however much later, would have to scan 7 days, which is 13 GB |
| A fixed set of indexes, which no history moves | Complete. But a shop with more sales in a day than indexes repeats tag keys, which shows everyone on ordinary days that those payments have one payee |

So the guide to recoveries tells such a shop to run `recover`, whose sweep gives the payment to every device.
