# `mark-paid --line` on a backup cancelled another worker's wage

- Found by: a model that tested clients.
- Symptom: the file was sorted and run again after the backup. On the backup, a line of the newest result marked another wage.
- Cause: the directory used the lines of its own last run, although its history had a later run of another copy.
- Fix: `mark-paid --line` is then refused with `unknown_line`.
- Test: `line_marks_no_wage_after_a_later_run_on_another_copy`.
- Cost: the clerk needs `--to` or `--part`, even if both copies ran one file. A run that paid nothing stays unknown to other
  copies, and so does any run after one that 0.2.0 made in this directory.
