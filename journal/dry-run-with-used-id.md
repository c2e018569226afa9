# A dry run accepted the id of another payment

- Found by: a model that tested the clients.
- Symptom: `send --dry-run` with the id of another payment or of a payroll exited with 0 and quoted 0 transactions.
- Cause: the quote took any live part of the id for this payment.
- Fix: it runs the payment's own comparison with the history first.
- Test: `paid_id_with_other_memo_is_refused`.
- Cost: one database read.
