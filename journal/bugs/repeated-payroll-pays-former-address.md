# `--yes` repaid a refunded wage at the employee's former address

- **Found by** a model that tested the clients.
- **Symptom:** January's wage was refunded, February paid a new address, and January's repetition paid the old one, although its review listed the change.
- **Cause:** the repetition of a saved revision skipped every finding, also one that had arisen since.
- **Fix:** it needs an approval if a payroll after that revision has paid the employee elsewhere, or if the wage is unchecked and such a payroll has paid a new
  address. The first fix covered only a missing file, and a tester passed it with a file without names.
- **Test:** `refunded_wage_needs_an_approval_after_its_employee_has_changed_the_address`.
