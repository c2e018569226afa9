# Two copies paid one invoice under different ids

- Found by: a model that reviewed the wallet; another reproduced it.
- Symptom: one copy's payment stayed pending, the other paid the invoice from another note, and a sync of the first made it `overpaid`.
- Cause: the lock on the ledger derived from the payment id, and the invoice's lock was local.
- Fix: rule LOCK-7. A payment under a chosen id also spends the lock of the invoice's default id.
- Test: `two_copies_pay_invoice_once_under_different_ids`, `refunded_invoice_is_paid_again_under_another_id`.
- Cost: such a payment has 3 inputs or more, so it takes the shape of a sweep, with a slower proof, and spends up to 6 notes. A payout
  has no input to spare, so an invoice in a payroll is still checked only against the history.
