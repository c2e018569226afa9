# A wage under a merged cell was paid

Found by a model that tested payroll files. A row that was merged into the note "do not pay" kept its address and amount, which were
paid.

**Cause.** The reader ignored merged ranges.

**Fix.** Covered cells are cleared, so the row is listed as skipped.

**Test.** `ignores_the_cells_that_a_merged_cell_covers`.

**Cost.** None known.
