# "Net pay (YTD)" was paid as the wage

Found by a model that tested clients. Beside "Net pay (Current)", that column paid 137.50 for 12.50.

**Cause.** A header ignored a currency in brackets, and any three capitals counted as one. Labels in other rows had a list of
exceptions.

**Fix.** A code in a label must be in ISO 4217, or a common informal one. A second header of net pay, with any remark, makes the
column ambiguous. A column with an unknown code still counts as money.

**Test.** `only_a_real_currency_leaves_the_meaning_of_a_header` failed first.

**Cost.** A header with another code needs `--amount-column`.
