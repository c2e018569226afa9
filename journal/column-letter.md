# `--amount-column F` paid column H

Found by a model that tested payroll files. A row under the header labelled column H as `(F)`.

**Cause.** A label had precedence over a letter.

**Fix.** Both are candidates, and two candidates are a refusal.

**Test.** `refuses_a_column_name_that_is_a_letter_and_another_label`.

**Cost.** Such a column must be named by its header.
