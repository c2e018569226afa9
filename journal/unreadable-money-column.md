# The gross wage was paid if the net column could not be read

Found by a model that tested payroll files. `Salary, Tax, Net to bank`, with formulas that had no stored result in the last two
columns, paid the salary.

**Cause.** A column with an unknown header counted as money only if one of its cells could be parsed.

**Fix.** `may_hold_money` also counts failed and uncomputed formulas, numbers in unsupported formats, and text such as `1170,-`. Dates
and percentages became a kind of their own, so that they make no file ambiguous.

**Test.** `an_unreadable_column_of_money_makes_the_amount_ambiguous`.

**Cost.** Such a file needs `--amount-column`.
