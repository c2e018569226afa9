# An `unpaid` order is paid through another copy's invoice

- Found by: a model that tested the clients.
- Symptom: a second copy repeats an open order with `--expires-in`, so its invoice expires later. The first copy says `unpaid`, and then `paid`.
- Cause: an order does not include its expiry, and each copy derives `unpaid` from the expiry that it has issued.
- Not fixed. Issuing an invoice writes nothing to the ledger, so the first copy sees the same whether or not a second invoice exists.
  It could only never say `unpaid`, or make the expiry part of the order, with which a customer would pay both invoices.
  Copies that issue an order with one `--expires-at-ms` agree.
- Since 0.4.0 the first copy says `paid_late` (rule REQ-4), which tells the cashier to refund the order if it took cash.
- Test: `unpaid_order_is_paid_late_through_a_later_invoice_of_another_copy`.
- Cost: a payment that a stalled shard of the shop mints late is also `paid_late`, although the outcome was never `unpaid`.
