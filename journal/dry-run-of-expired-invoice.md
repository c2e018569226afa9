# A dry run accepted an expired invoice

- Found by: a model that tested the clients.
- Symptom: `send --dry-run` priced an invoice that `send` refused as `request_expired`.
- Cause: only the assignment of tags checked a single payment's expiry.
- Fix: the quote makes the same check, unless the id has paid already.
- Test: `quote_refuses_an_expired_invoice_unless_it_is_paid`.
- Cost: one read of the cursor; not measured.
