# An unsent wage was paid by two payrolls

Found by a model that tested clients. A killed payroll left a wage unsent, a second payroll paid it, and repeating the first paid it
again. So did a repetition after a `send` and one run without the row.

**Cause.** The check ignored wages of other payrolls, and payments before the last run.

**Fix.** Any payment to the address since the first known run stops the wage until the clerk decides.

**Test.** `other_payroll_stops_an_unsent_wage_also_after_a_run_without_its_row`.

A model that tested this fix found that the next month's payroll then hid a `send`: the refusal named one payment, and the option
skipped all. It now names every payment (`refusal_names_every_payment_that_may_have_replaced_a_wage`).

**Cost.** Completing January after February has been paid needs `--repay-refunded`.
