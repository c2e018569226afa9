# A payroll and another copy paid one invoice

- Found by: a model that reviewed the fixes of invoices.
- Symptom: one copy's payout was pending while another copy paid one of its invoices from another note. Both settled.
- Cause: a payout's two inputs are its note and its lane's lock, so it could not spend the invoice's lock.
- Fix: a scan wallet's payroll pays each invoice in its own transaction, which has both locks. A call of the library that combines an
  invoice with other outputs is refused with `invoice_in_payout`.
- Test: `two_copies_pay_invoice_once_with_a_payout`, `payroll_with_invoices_costs_its_quote`,
  `transaction_with_an_invoice_and_another_payee_is_refused`.
- Cost: one fee and one proof of the sweep shape for each invoice in a payroll, which also shows their number. Rows with addresses or
  standing requests are unchanged. Speed was not measured.
