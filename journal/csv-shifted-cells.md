# An unquoted comma paid another column

Found by a model that tested payroll files. `Ana,A,1,100.00,150.00,950.00,` under `Name,Account,Gross,Tax,Net pay,Note` paid the tax,
and `1,250.00` in a row that omitted its note paid 1.00.

**Cause.** The reader compared a row's length with the header's, and ignored an empty surplus cell. A row that omits its last cell has
the header's length after a split.

**Fix.** `shifts.rs` looks for what every shift leaves: a number to the right of the amount. The row is refused if it has a surplus
cell, or if that number does not fit its column and two earlier cells could be one. A file whose every row has `980,50` under `Net
pay,Hours` is a valid file, and is read as 980 and 50 hours.

A second model found that phone numbers and codes after the amount were taken for a shifted amount, and that quoting did not help.
Both are now read. So are `1250,0` and `1250,100`
before an unknown header, which were taken for cents (`reads_whole_amounts_before_numbers_that_are_no_cents`).

**Test.** `refuses_a_row_that_an_unquoted_delimiter_may_have_shifted` and the seeded
`a_damaged_file_gives_the_same_wages_or_a_refusal`.

**Cost.** A valid row that also reads as a shifted one needs quotes.
