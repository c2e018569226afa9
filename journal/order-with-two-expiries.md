# An `unpaid` order is paid through another copy's invoice

- Found by: a model that tested the clients.
- Symptom: a second copy repeats an open order with `--expires-in`, so its invoice expires later. The first copy says `unpaid`, and then `paid`.
- Cause: an order does not include its expiry, and each copy derives `unpaid` from the expiry that it has issued.
- Not fixed. Issuing an invoice writes nothing to the ledger, so the first copy sees the same whether or not a second invoice exists.
  It could only never say `unpaid`, or make the expiry part of the order, with which a customer would pay both invoices.
  Copies that issue an order with one `--expires-at-ms` agree.
- Since 0.4.0 the first copy says `paid_late` (rule REQ-4), which tells the cashier to refund the order if it took cash.
- Test: `unpaid_order_is_paid_late_through_a_later_invoice_of_another_copy`.
- First definition of late: the date of the payment is more than `anchor_window` after the date of expiry. It was wrong in both directions.
  After all clocks had gone back, an `unpaid` invoice turned `paid`. A scan wallet dates a payment by its mint, so an outage of the shop's shard made a
  punctual payment `paid_late`.
- Now: the ledger time of the block that saved the payment, against the bound from which `unpaid` derives. Both kinds of wallet know that time.
  The time of the seal would be exact to `refund_timeout`, but no table holds it, and the extra payments that count as late are those of another invoice anyway.
- Tests: `payment_is_late_after_all_clocks_have_gone_back`, `payment_that_an_outage_delays_is_not_late`.
