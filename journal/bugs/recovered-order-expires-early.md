# After an outage of the root, a recovered order was `unpaid` and then paid, or falsely `paid_late`

- Found by: a model that tested 0.4.0.
- Symptom: a copy that recovered an order with its original `--expires-at-ms` gave it a ledger expiry that was too early by the length of
  the outage.
- Cause: a past date was converted with the root's current offset between dates and ledger time, which each outage changes.
- Fix: a past date gets the latest ledger time that it can have had: the date itself, or the root's ledger time if that is earlier. A search
  for the root block of that date would be exact, but would show the gateway when the shop had an order.
- Test: `order_that_is_recovered_after_an_outage_waits_for_its_payment`,
  `punctual_payment_is_not_late_in_a_copy_that_recovers_it_after_an_outage`,
  `unpaid_order_that_is_recovered_after_an_outage_becomes_unpaid`.
- Cost: after outages, an order that has recently expired can say `wait` for 130 epochs after its recovery, and a late payment from before
  the recovery can count as `paid`. The bound assumes that ledger time is not ahead of the date, which it is after all clocks were set back.
