# A review without names called swapped addresses clean

Found by a model that tested 0.4.0. After a restore, an upgrade or a move, and under the headers `Payroll number` and `Forename`, the review
said `0 changed address(es)`, and `--yes` paid.

**Cause.** Wages without names were paired by address, and nothing recorded that no comparison had been made.

**Fix.** Each due wage is current, changed or unchecked, and an unchecked one needs `--approve`. The reader knows more headers, and reports
an unknown column that tells employees apart.

**Test.** `another_copy_learns_the_names_from_a_dry_run_and_keeps_them`, `file_without_names_is_unchecked_if_a_wage_may_have_moved`,
`lists_the_unknown_columns_that_tell_employees_apart`.

**Cost.** One approval, or one dry run of the last file, after a restore or an upgrade. One approval after a move.
