# Deductions and thousands were paid below titles that the reader passed over

Found by a model that tested the clients. It was paid 50.00 of deductions below "After-tax deductions", below `Deductions,,EUR` and
below a title above the first header, and 1.25 for 1,250 below "in TSD EUR" and "Amounts in $000".

**Cause.** Three kinds of row never reached the check of titles: leading rows, rows with a text in place of the amount, and rows with
an amount of 0. Two exemptions were too wide: every word after "after", and every "TSD".

**Fix.** Each of those rows is checked for a title of deductions, and the exemptions cover only notes and names. Titles in unknown
words remain a limit of reading words.

**Test.** `refuses_deductions_below_any_kind_of_row_that_names_them` and `refuses_a_title_that_names_a_multiple` failed first;
`reads_wages_below_notes_and_column_groups_that_name_deductions` is the control.

**Cost.** A file whose title names deductions, and whose header says only "Amount", needs that title deleted.
