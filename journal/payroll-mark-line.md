# `mark-paid --line` cancelled another worker's wage

- **Found by:** A model that tested payroll.
- **Symptom:** A refusal named line 3 of an edited file, and `mark-paid --line 3` marked the wage on line 3 of the previous file.
- **Cause:** Only an accepted run stored its lines. Also, lines were counted among unpaid wages only, so repeating the command
  marked an equal wage too.
- **Fix:** Every validated file deletes the stored lines that it contradicts, so the command is refused. The refusal advises
  `--part`. Paid and marked wages keep their lines.
- **Tests:** `line_of_a_refused_file_marks_no_other_wage`, `repeated_mark_of_a_line_leaves_an_equal_wage_due`.
- **Cost:** After a dry run of another file under the same id, the changed lines select nothing until the next run.
