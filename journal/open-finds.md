# Open finds without a test

Models that tested the fixes of payments, payroll and gateways reproduced each of these on real processes.

| Find | Cause |
|---|---|
| Overlapping payments to two addresses of one order both settle | `Resource::Invoice` and the lock of rule LOCK-7 derive from the whole address, and only the history check knows the order |
| The payment of an invoice that was created again at another address has no `request_id` | `list_history` joins on the exact address |
| A paid invoice of 0.2.0, or a standing request, pays a new sale with the same id and other terms | `list_request_receipts` counts every payment to the diversifier of the id alone |
| A copy that scanned a refunded invoice payment with 0.2.0 cannot pay it after its upgrade | The migration does not add the lock of rule LOCK-7 to `payment_lanes` |
| A restored copy lists a wage as unpaid that 0.2.0 paid to a corrected address | That release used a new `part_index` |
| `status` has no problem while gateways distrust each other's certificates | A failure to reach a peer is only logged |
| `status` calls a chain stalled if its nodes are behind a private authority | `connect_to_node` uses the default client options |
| An export can create `api-token` or `locks` in a wallet's directory | Only the database's names are refused before they exist |

The first two are partly, and the fourth is wholly, a result of the fix of invoices. That fix stays, because the double charges that
it ends needed no upgrade and no overlap. So does the matching of a refunded wage by its amount, which takes a new worker's equal wage
for a corrected address: without it, every corrected wage stays listed as unpaid. Asking the clerk would settle both cases.

The cost of these fixes in throughput and latency has not been measured.
