# A number in a title refused the payroll

Found by a model that tested 0.4.0. `Example Ltd,Year,2027` above the header gave "an amount but no complete address", which no option
resolved.

**Cause.** Any row above the header with text in the address column and a number in the amount column counted as a wage or a total.

**Fix.** A whole number there, without a totals label and without a digit in the address column, belongs to a title, which needs a total.

**Test.** `a_number_in_a_title_is_no_wage`.

**Cost.** None.
