# A payroll of one invoice was refused although its funds sufficed

- Found by: a model that tested the clients.
- Symptom: three notes of 1.00 paid an invoice of 2.99 with `send`, but not in a payroll.
- Cause: the quote gave every payout one input, and so counted a sweep. An invoice's transaction has six.
- Fix: each node of the funding tree has its own number of inputs.
- Test: `payroll_pays_one_invoice_from_several_notes_for_one_fee`.
- Cost: none.
