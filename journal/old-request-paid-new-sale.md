# The money of an old request paid a new sale

- Found by: a model that tested the fixes of invoices.
- Symptom: a paid invoice of 0.2.0, or another copy's paid standing request, made a new sale with the same id `paid`.
- Cause: both had the address that derives from the id alone, and an invoice counted every payment to that address.
- Fix: a standing request's address also derives from its kind. A payment to the address of 0.2.0 counts only with the invoice's amount
  and memo. With another memo, or for an invoice without an amount, the wallet cannot tell: the outcome stays `wait`, and repeating the
  request is refused with the payment's amount and time until `--recover` confirms it.
- Test: `invoice_of_an_earlier_release_does_not_pay_a_sale_of_another_amount`, `standing_request_of_another_copy_does_not_pay_an_invoice`,
  `payment_with_another_memo_to_an_old_address_is_neither_paid_nor_unpaid`.
- Cost: an invoice of 0.2.0 that received only other amounts cannot be recovered on another copy. Its unpaid standing request gets
  another address there, and counts the payments to both.
