# An upgraded payroll was `paid` with an unsent wage

- Found by: a model that tested clients.
- Symptom: under 0.2.0 a refunded row was replaced and the run killed. After the upgrade and a mark of the old row, the payroll was `paid`.
- Cause: the migration counted the lines and the marks without a line, but no refunded wage without one.
- Fix: it counts those too.
- Test: `migrated_wage_count_includes_a_refunded_wage_without_a_row`.
- Cost: if that run had only changed the wage's amount or memo, the count is too high until the directory repeats the payroll.
