# A stale wallet gave final answers

Found by a model that tested the clients, with a gateway that was cut off, and with 3 operators. It found the last row by reading.

| Symptom | Cause | Fix |
|---|---|---|
| A backup issued a paid id for a new sale, which then turned `paid` | The check of the id accepted any history | A stale wallet syncs, and refuses a new invoice with a chosen id if it is still stale |
| `unknown_request` for a paid order | The same | The lookup fails with `stale` |
| A light wallet's `--scan` copy said `unknown_payment` for a settled id | Every light wallet ignored its clock | It does so only for 10 epochs after 4 operators have answered a sync or a check |
| A light `serve` missed payments with `stale: false` | `stale` measured the cursor, which an invoice or a payment moves without reading | It measures the last complete sync or check |
| A light wallet's repeated `request --id` said `open` for a paid invoice | It synced only for an unknown id | It syncs for a stored one too |
| `till add` printed the key of a till that another copy had retired | It checked for staleness only before a transaction | It fails with `stale`, except with `--allow-delay` |

**Tests.** The light wallet's `staleness` module, and `stale_shop_calls_neither_an_order_new_nor_a_till_in_service`.

**Cost.** While its shard is stalled, or its clock is over 10 epochs ahead, a shop or a till needs `--new-sale` for a chosen id. Repeating a light
wallet's request takes a sync. Not measured.

**Still possible.** A gateway that is less than 10 epochs behind hides a payment of that time. No limit excludes it: gateways that
all lag by some time show the wallet exactly what a clock that is that far ahead does, and a payment from another shard can be in
transit, where no gateway of the shop's shard shows it, for 10 epochs too. The customer's wallet refuses to pay the order again.
