# A payer's memo made another sale "already paid"

- Found by: a model that tested the clients.
- Symptom: two devices of a light shop issued one id for two sales of one price. A customer passed the same `--memo` for both, and the
  second failed with `invoice_already_paid`. Conversely, a `--memo` let a payer pay an order's second address, whose first is of 95183a9.
- Cause: rule REQ-1 compared the payer's memo, where only the invoice's identifies the order.
- Fix: a single payment is `invoice_already_paid` if the invoice's own memo matches. If only the payer's does, the error is
  `ambiguous_invoice`, and another memo pays it. Paying it at once would pay an order with two tags twice: the history holds only the
  payer's memo, and only the payee can verify the terms in a tag, so the two cases look the same.
- Not covered: a payroll compares the memos of its rows, and still refuses such a row as paid.
- Tests: `payers_memo_does_not_make_another_sale_paid`, `payers_memo_does_not_pay_an_order_with_a_legacy_tag_again`.
- Cost: a new error code, and two more queries of the history for each invoice; not measured.
