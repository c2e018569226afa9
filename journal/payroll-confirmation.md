# Wages that were paid during the confirmation were paid again

Found by a model that tested the clients. While `payroll` waited at its prompt, another copy paid a newer version of the file without
`--id`. The worker got 3,600.00 for 1,800.00.

**Cause.** Only the plan compared the rows with other payrolls.

**Fix.** The plan and the run both call `check_earlier_payments`. Two different files without `--id` that run at the same moment can
still both pay, because their ids share no lock.

**Test.** `wages_that_another_copy_pays_during_the_confirmation_are_not_paid_again`.

**Cost.** The comparison with the history runs twice; not measured.
