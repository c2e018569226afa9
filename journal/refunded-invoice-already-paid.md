# An invoice that had received nothing was "already paid"

- Found by: a model that tested clients.
- Symptom: `send` said `invoice_already_paid` on every repetition after a refund that the wallet had not synced, and after `mark-paid`.
- Cause: the check ran before any sync, and counted a mark, which has no value, as a payment.
- Fix: an unsettled payment of the invoice is refreshed first, as one of the same id is. A mark does not count.
- Test: `refund_since_the_last_sync_leaves_an_invoice_payable`, `mark_is_no_payment_of_its_invoice`.
- Cost: one more sync while the invoice has an unsettled payment, which shows the gateway a repetition; not measured.
