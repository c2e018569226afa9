# An outdated result of a formula was paid

Found by a model that tested payroll files. A workbook stored 1,200.00 for a formula that gives 800.00, and asked for a calculation
when it is opened.

**Cause.** The reader ignored `fullCalcOnLoad`, so it paid a value that no spreadsheet would display.

**Fix.** In such a workbook, a wage whose amount or address is a formula is refused, and the message names the cell. Totals are still
compared with the sum.

**Test.** `refuses_a_wage_whose_formula_is_marked_as_outdated`.

**Cost.** A program that stores correct results and also sets the flag, as XlsxWriter does, needs a save in a spreadsheet or plain
values.
