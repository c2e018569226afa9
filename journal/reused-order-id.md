# A new sale was `paid` by an old sale's money

- Found by: a model that reviewed the wallet; another reproduced it.
- Symptom: a replaced till issued a used order id for 9.00, and reported `paid` because the earlier sale had received 12.50.
- Cause: the address derived from the id alone, and creating an invoice could not be told from getting one back.
- Fix: the address also derives from the amount and the memo. A copy that lacks an invoice refuses its paid id, with the amount and the
  time, unless the caller passes `--recover`.
- Test: `restored_shop_refuses_paid_order_id`, `payment_of_other_terms_does_not_pay_invoice_with_same_id`.
- Cost: a program that gets paid invoices back after a restore must pass `recover`. Two copies that issue the same id, amount and memo
  before either sees a payment have issued one order.
