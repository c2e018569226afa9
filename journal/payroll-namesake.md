# A namesake with the same amount absorbed a refunded wage

- Found by: the model that fixed [the match by name](payroll-corrected-row.md).
- Symptom: a refunded row was removed, and another worker with its name and amount was added. The payroll was `paid`, and the first
  worker had nothing.
- Cause: equal name and amount counted as a corrected address.
- Fix: only `--correction` does. The refusal names each such wage with its rows, and the row that has its name and amount.
- Test: `worker_with_the_same_name_and_amount_leaves_a_refunded_wage_listed`, `refusal_names_the_rows_of_every_ambiguous_wage`.
- Cost: every corrected address of a refunded wage needs `--correction`.
