# A header of two rows paid the year's sum

Found by a model that tested clients. With "YTD" above "Net", or "Tax" above "Payable", that column was paid without any option.

**Cause.** Only one row of the header classified the columns.

**Fix.** The selected column is refused if an adjacent row gives it a further label, directly or as a merged group. Titles, currencies,
column numbers and parts of a known header do not count. A label above counts only if several columns hold money.

**Test.** `refuses_an_amount_header_that_another_row_qualifies`.

**Cost.** A harmless but unknown label directly above or below the amount's header needs `--amount-column`.
