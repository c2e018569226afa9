# The review accepted a former address

Found by a model that tested 0.4.0. `--yes` paid an employee at the address of an old template, also after an absence, and at a new address
after a refunded first wage. After a bonus for most employees, the next review had false joiners and no leaver.

**Cause.** The file's addresses selected the payroll to compare with, whatever its amounts. Any address that the employee ever had counted
as known, and refunded wages did not count.

**Fix.** Each address is compared with the employee's newest wage in any payroll. The selected payroll, which now also needs similar
amounts, gives only joiners, leavers and outliers.

**Test.** `former_address_is_a_changed_address`, `bonus_is_not_the_payroll_to_compare_with`.

**Cost.** A review reads all earlier wages. An employee with two addresses needs an approval after a payroll that has paid only one.
