# A lone quote dropped the next worker

Found by a model that tested payroll files. Ditto marks in two consecutive notes made one cell of the second row, which was neither
paid nor listed.

**Cause.** The check for a line break in a cell ran after trimming had removed it.

**Fix.** The check reads the untrimmed field.

**Test.** `refuses_a_quote_that_encloses_the_next_wage`.

**Cost.** Such a file needs an edit.
