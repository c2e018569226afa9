# An order that two copies issue with two expiries is paid after one has called it unpaid

Open, and no fix can exist. `order_with_two_expiries_is_not_paid_after_it_was_unpaid` shows it.

**Why.** Issuing writes nothing to the ledger, and it cannot: a till, a view-only copy and a new shop have no money or no spending key. So copy A
has the same state whether or not copy B has issued the order, or will issue it tomorrow. B and the payer likewise have the same state whether
or not A has said `unpaid`. If A ever says `unpaid` for an order that only it has issued, it says so here too. If B can ever issue a payable
invoice, it can here too. One of the two would have to be given up in ordinary use.

| Option | Verdict |
|---|---|
| Say `unpaid` only after the longest lifetime of any invoice | B can issue later still, so no time is long enough |
| Round `--expires-in` up to a common grid | Two calls can always lie on both sides of a grid line |
| Put the expiry into the order, so that the two invoices are two sales | The customer can then pay both, which is worse |
| Keep the outcome `unpaid` after the late payment | It passes the test, but hides money that has arrived, and B says `paid` for the same order |
| Call `unpaid` not final where another copy can issue the order | A cannot know of B, so that is every order with a chosen id, and no shop could release its goods |
| Refund a late payment automatically | B may have handed over the goods |

A's own invoice is never paid after `unpaid`, and the late payment has the status `paid_late`. Copies that pass the same `--expires-at-ms` agree.
