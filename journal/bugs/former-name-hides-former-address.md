# An old template paid a former address if the name was corrected too

- Found by: a model that tested the fixes of the wallets.
- Symptom: after an employee's name and address had changed, the earlier row passed the review.
- Cause: one number with two names without a common word counted as two persons of two departments. Every correction of a Chinese name looks
  so.
- Fix: they are two persons only if their payrolls share less than half of their addresses. In a payroll of one employee that still holds.
- Test: `former_address_is_changed_also_under_a_former_name`, `departments_may_share_employee_numbers`.
