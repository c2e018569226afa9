# `1,250` before an omitted number paid 1.00

Found by a model that tested clients. Under `Account,Net pay,Hours`, the row `A,1,250` paid 1.00.

**Cause.** The row has the bytes of a wage of 1.00 for 250 hours, and the reader accepted any number that fits the next column.

**Fix.** The other rows decide. A row is refused if the joined number is nearer, by ratio, to the median of its column than the number
by itself, or if every amount is below 100 and joinable. The same holds for a sum before the amount. Refusing every joinable row was
rejected, because `980,160` is an ordinary wage with its hours. A split row whose first part is an ordinary wage of the file, such as
`980,50`, is what a spreadsheet displays as 980 and 50, and no reader can tell it from that.

**Test.** `refuses_a_split_amount_that_fills_the_last_column` failed first; `reads_a_small_number_before_one_of_three_digits` is the
control.

**Cost.** A whole sum under 1/32 of its median, before a number of 3 digits, needs quotes or a workbook.
