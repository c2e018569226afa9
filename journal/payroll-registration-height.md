# Another copy repeated a wage that `send` had paid after a registration

- Found by: a model that tested [registrations](payroll-files-at-once.md), which caused it.
- Symptom: a payroll without `--id` was killed after its first transaction, `send` paid a worker, and another copy paid her again.
- Cause: only an opening or a payout showed other copies when the run had started.
- Fix: every split of the payroll does.
- Test: `payment_after_a_registration_stops_its_payroll_on_another_copy`.
- Cost: up to three indexed queries for each check; not measured.
