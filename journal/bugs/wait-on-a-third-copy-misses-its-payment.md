# `request --wait` on a third copy missed its payment

Found by a model that tested the fix of [the second counter](new-sale-misses-second-counter.md). One customer paid one invoice of each of 3 copies of a light
wallet, at any times of one day. The third wait ended with `open`.

**Cause.** The command [no longer synced](request-downloads-the-tail.md) before it issued, so all copies took the same tag key. The customer's third payment
had the counter 2, and the wait has slots for 0 and 1.

**Fix.** Rule HEAD-9: the probe before an invoice also looks up the next 4 keys of both invoice series, and skips the paid ones. It syncs only if all are paid. A sync after one hit
would have been simpler, but would show the gateway each first sale of another device.

**Test.** `wait_on_each_copy_shows_a_customer_who_has_paid_all_earlier_copies`. A second tester found that the first fix covered only the default expiry:
`each_copy_gives_a_short_invoice_an_unpaid_key`.

**Cost.** The probe has 9 instead of 1 lookups in the tag tables of the current day. Its gateway can learn that other devices have paid or have had 4 sales.

## Three invoices that are open at once

Copies that issue before any of these invoices is paid still share a key, and the third wait still ended with `open`. No fixed number of slots
covers every counter, and each slot adds to every wait. A second one [doubled the passes](../member-path-at-the-peak.md) and made 800 payments/s fail. The web wallet
therefore keeps one slot. It syncs every 30 epochs, so it is late only for a customer who has paid another device within that time.

**Fix.** A payer's counters have no gap (TAG-2), so a wait that can miss its payment has received a record in each of its slots. It now ends with the error
`stale` in that case, and `requests` has the answer. A wait whose key has had fewer payments is complete, so one or two copies never get that error.

| Option | Verdict |
|---|---|
| A final sync in that case | It would show the payment. But it also shows the gateway that the two other waits were paid |
| A final sync after every `request --wait` | It costs more than the wait |
| A random index of the gap | Collisions become rare, and do not end. The highest paid index grows 16 times as fast, and every sync with it |

**Test.** `wait_does_not_call_the_third_of_concurrent_invoices_open` replaces the expected failure, which required the wait itself to show the payment. It
requires the same calls for 0 to 3 payments.

**Cost.** One read of the wallet's database at the end of a wait.
