# `--yes` paid a struck-through or commented row, and `980,50` as 980

Found by a model that tested 0.4.0. A workbook that withheld a wage by its font, a comment or a print header was paid whole. `980,50` under
`Net pay,Hours` paid 980.

**Cause.** The reader ignored fonts and everything outside the cells. A row that was valid as it stood raised no doubt.

**Fix.** A struck address or amount is refused. Other struck cells, comments, text boxes, print headers, commented-out rows and cells that
also read as one amount need a total.

**Test.** `crates/payroll-file/tests/payroll_files/annotations.rs`.

**Cost.** A comma-separated file with whole wages before a last column of up to 2 digits needs `--total` or `--decimal-separator point`.
