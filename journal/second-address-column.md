# A second address column was ignored

Found by a model that tested payroll files. With `Old account,New account`, a wage went to the old account unless the first row had a
new one.

**Cause.** The candidates for the address column came from the first wage.

**Fix.** They come from all wages.

**Test.** `a_second_address_in_any_row_makes_the_column_ambiguous`.

**Cost.** Such a file needs `--address-column`.
