# A format's unit and zeros were ignored

Found by a model that tested clients. A cell displayed as `1.25 k€` paid 1.25, euros and yen were paid alike, the memo `000417` became
`417`, and a repeated row was paid if its row number differed.

**Cause.** The reader kept only a format's decimal places, knew only bare multipliers, and compared every cell of two rows.

**Fix.** A format's currency is a part of the cell, as in a CSV file. A multiple of a currency and a memo with padding zeros are
refused. A row number does not tell two rows apart.

**Test.** `refuses_a_format_with_a_multiple_of_a_currency`, `refuses_formats_with_two_currencies`,
`refuses_a_memo_that_is_displayed_with_more_digits` and `refuses_a_repeated_row_with_another_row_number`.

**Cost.** A padded memo must be entered as text.
