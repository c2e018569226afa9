# Decisions need a fence

**Problem.** Read fences existed, but each front end chose when to use one. Testers of 0.4.0 found five routes and commands that concluded
from a missing row after no sync, or after a stale one. The worst confirmed a refunded sale.

**Choice.** The core syncs inside each decision. The write takes a `PassedFence`, whose only constructor begins a question, awaits a sync and
checks that a newer fence has passed. A route cannot skip it, because it cannot build the value.

| Option | Why not |
|---|---|
| `check_current` in the write | It accepts a fence of the last 10 epochs, and a light server's checks of records renew that without reading a head. The refund in the report was a second old |
| The front end passes its `SyncState` | Its fields are public, and nothing ties it to the time of the question |
| A stale confirmation with `stale: true` | The cashier has handed the goods over by then |

**Reads** never fail for lack of a fence. A server syncs if its last fence is recent, and otherwise answers at once with `stale`, because
a light wallet's sync with silent gateways takes up to 47 epochs.

**Issuing** depends on the absence of a move, but must work during an outage, so it takes no `PassedFence`. These options were compared by
reading, with the figures of 0.4.0:

| Option | Effect |
|---|---|
| No sync, as in 0.4.0 | A device that is used rarely gives an employer a request of the stolen mnemonic |
| A sync before every invoice | A sync costs 0.19 gateway core-s, ten times a whole payment, and shows the time of each sale |
| A sync before the first invoice of each process | Built first. A phone that has just opened the app then waits for its sync before it shows an invoice, and 5 tests of the wait failed |
| A sync before each standing request, and in each command that issues | Chosen. A server syncs every 30 epochs and the web app every 60 anyway, and that window stays open |

**Two expiries of one order** have no fix. Issuing writes nothing to the ledger, so a copy's view is the same whether or not another copy has
issued the order later. It would have to never say `unpaid`. Making the expiry part of the order would let the customer pay both invoices.
