# A second table was paid from the wrong column

Found by a model that tested payroll files. `Name;Wallet;Net pay;Hours` below `Name;Account;Hours;Net pay` paid the hours.

**Cause.** Only a row with the first header's address label counted as a header.

**Fix.** Below the first wage, a row with a label in the amount column is a header if it also has one in the address column, or names
any numeric column. A worker's row with words in both cells is therefore refused too, with its line, unless the amount is a placeholder
such as `n/a`.

**Test.** `refuses_a_second_table_whatever_its_address_label`.

**Cost.** Each table needs its own file.
