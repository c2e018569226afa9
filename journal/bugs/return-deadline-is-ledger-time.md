# `sale` printed a ledger time as the date of the return deadline

- Found by: a model that tested 0.4.0.
- Symptom: `returnable_until_ms` was too early by the sum of all outages of the root.
- Cause: the ledger expiry of the return address was returned unconverted.
- Fix: it uses the conversion of `final_after_ms`.
- Test: `return_deadline_is_a_date_also_after_an_outage`.
