# A split `1,950.00` before an unknown header paid 1.00

Found by a model that tested the payroll fixes. Every row of a CSV file ended in an unquoted `1,950.00` and omitted a last column named
"Message".

**Cause.** Any number was accepted under an unknown header.

**Fix.** Such a column counts as numeric only if at least one row cannot be read as a split amount.

**Test.** `refuses_a_split_amount_before_an_unknown_header`, which was an expected failure.

**Cost.** A file in which every whole wage and its next cell also read as one amount is refused until it has decimals or quotes.
