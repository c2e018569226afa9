# A payroll that another copy had shortened and finished stayed `incomplete`

- Found by: a model that tested clients.
- Symptom: one copy's run was killed, and another removed an unsent row and paid the rest. Only the first copy said `unpaid`.
- Cause: a later count on the ledger could only raise that of the directory's own run.
- Fix: rule LOCK-6. Once a payout has held the directory's count, it follows the ledger like every other copy, except while it runs.
- Test: `first_copy_learns_that_another_one_removed_an_unsent_row`.
- Cost: one column in wallet schema 11. If another copy finishes an older, shorter file, that file is the plan on every copy.
