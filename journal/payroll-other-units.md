# Percentages, multiples and payslip items were paid as wages

Found by a model that tested clients. `Net (%)` paid 78.13, `1.250` beside `0.00` paid 1.25, a row repeated in capitals paid twice, and
a title `单位：万元` was ignored. Its leads were `160 HRS`, a column with two currencies, and rows for gross pay, tax and net pay of one
worker.

**Cause.** Folding removed symbols from headers, but was not applied to repeated rows. Any cell fixed the decimal mark, whatever its
number of decimals. Units were read only directly at the header.

**Fix.** Each is refused with its cause. Multiples and currency columns are recognized by lists of words, so one in another language is
only shown before the confirmation.

A model that tested this fix found that the stricter headers no longer ended a table, so a second one under "Net pay (YTD)" was paid.
Every check that refuses now uses the loose match, and only the choice of the amount uses the strict one.

**Test.** The 7 tests of `payroll_files/units.rs` failed first.

**Cost.** Such a file needs `--amount-column`, `--decimal-separator` or an edit.
