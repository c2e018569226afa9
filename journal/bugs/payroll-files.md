# Bugs: payroll files

## `--amount-column F` paid column H

Found by a model that tested payroll files. A row under the header labelled column H as `(F)`.

**Cause.** A label had precedence over a letter.

**Fix.** Both are candidates, and two candidates are a refusal.

**Test.** `refuses_a_column_name_that_is_a_letter_and_another_label`.

**Cost.** Such a column must be named by its header.

## A wage under a merged cell was paid

Found by a model that tested payroll files. A row that was merged into the note "do not pay" kept its address and amount, which were
paid.

**Cause.** The reader ignored merged ranges.

**Fix.** Covered cells are cleared, so the row is listed as skipped.

**Test.** `ignores_the_cells_that_a_merged_cell_covers`.

**Cost.** None known.

## A lone quote dropped the next worker

Found by a model that tested payroll files. Ditto marks in two consecutive notes made one cell of the second row, which was neither
paid nor listed.

**Cause.** The check for a line break in a cell ran after trimming had removed it.

**Fix.** The check reads the untrimmed field.

**Test.** `refuses_a_quote_that_encloses_the_next_wage`.

**Cost.** Such a file needs an edit.

## An unquoted comma paid another column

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

## The amount paid was not the amount displayed

Found by a model that tested payroll files. 125000 under `0\.00` paid 125,000.00, 50 under `\-0.00` paid 50.00, and `1250¹` paid
12,501.00.

**Cause.** A format's literals were checked only for digits, and Unicode normalization turned a superscript into a digit.

**Fix.** Literals keep their position: between digits they may only group thousands, and around them they may be no sign or multiplier.
Only ASCII and full-width digits form an amount, and a raised run of rich text becomes superscripts.

**Test.** `refuses_a_format_or_a_footnote_that_changes_the_displayed_amount`.

**Cost.** Such a cell needs another format.

## A memo was sent as its internal value

Found by a model that tested payroll files. A date was sent as `46419`, and an uncomputed formula as `=`.

**Cause.** The memo ignored the kind of its cell.

**Fix.** Only text and plainly displayed numbers are memos; any other cell is refused with its reference.

**Test.** `refuses_a_memo_whose_displayed_text_is_unknown`.

**Cost.** Such a memo must be entered as text.

## A guessed encoding garbled memos

Found by a model that tested payroll files. A small GBK file was taken for Thai, and its memo `工资` was sent as `นคืส`, which no
repetition could correct.

**Cause.** A few bytes are valid text in many legacy encodings, and the guess was trusted.

**Fix.** A memo beyond ASCII is sent only from UTF-8, a file with a byte order mark, a named encoding, or a guess that a known header
confirms. Otherwise the file is refused, and the error shows the memo. Files without such memos are read as before.

**Test.** `refuses_a_memo_that_depends_on_a_guessed_encoding`.

**Cost.** Such a file needs `--encoding`.

## Ordinary payroll files were refused

Found by a model that tested payroll files. An unused template row of 0, `Kitchen Total`, the Indian grouping format, and a workbook
whose main part had another name were each refused with a wrong cause.

**Cause.** A 0 counted as a total, a label had to be the whole cell, any condition made a format unreadable, and the part's name was
fixed.

**Fix.** An unlabelled 0 without an address is listed as skipped, a label may be one word of a cell, conditional sections count if they
agree, and the package's relationships name the main part.

**Test.** `reads_template_rows_named_subtotals_and_grouping_formats` and `reads_a_workbook_whose_main_part_has_another_name`.

**Cost.** None known.

## "Net pay (YTD)" was paid as the wage

Found by a model that tested clients. Beside "Net pay (Current)", that column paid 137.50 for 12.50.

**Cause.** A header ignored a currency in brackets, and any three capitals counted as one. Labels in other rows had a list of
exceptions.

**Fix.** A code in a label must be in ISO 4217, or a common informal one. A second header of net pay, with any remark, makes the
column ambiguous. A column with an unknown code still counts as money.

**Test.** `only_a_real_currency_leaves_the_meaning_of_a_header` failed first.

**Cost.** A header with another code needs `--amount-column`.

## A section of deductions was paid as wages

Found by a model that tested fixes. The rows below a title "Deductions" were paid.

**Cause.** Only a second header ended the table. A title was listed as skipped.

**Fix.** `sections.rs` refuses the rows below a title that names deductions. In any language it also refuses a row that lists a worker
of an earlier section again, unless the title is a known earning such as "Bonus". A title in unknown words above other workers is read
as a department.

A model that tested this fix found titles with a second cell or within a repeated header, and refusals of page numbers and notes.
Both tests have those cases. A further model found that accepting such files had let deductions, cents and a tax after "Net pay"
through again. "Net salary" beside "Travel expenses" cannot be told from that tax, so it stays refused.

**Test.** `refuses_a_section_of_deductions` failed first; `reads_sections_of_other_workers_and_of_further_earnings` is the control.

**Cost.** A file that has one worker in two titled departments needs the second title deleted.

## A format's unit and zeros were ignored

Found by a model that tested clients. A cell displayed as `1.25 k€` paid 1.25, euros and yen were paid alike, the memo `000417` became
`417`, and a repeated row was paid if its row number differed.

**Cause.** The reader kept only a format's decimal places, knew only bare multipliers, and compared every cell of two rows.

**Fix.** A format's currency is a part of the cell, as in a CSV file. A multiple of a currency and a memo with padding zeros are
refused. A row number does not tell two rows apart.

**Test.** `refuses_a_format_with_a_multiple_of_a_currency`, `refuses_formats_with_two_currencies`,
`refuses_a_memo_that_is_displayed_with_more_digits` and `refuses_a_repeated_row_with_another_row_number`.

**Cost.** A padded memo must be entered as text.

## A short CSV row paid the employee number

Found by a model that tested clients. A row without its empty bonus cell paid 10,418.00, and `1,250.00` before "Hours", or `1,250.-`,
paid 1.00.

**Cause.** The reader looked only for shifts to the right, and only where the next cell was a number that its column could not hold.

**Fix.** A short row is refused if its cells also fit the columns further right. A split is also recognized by its suffix, and by
decimal places that only the amounts of other rows have.

**Test.** `refuses_a_row_whose_amount_may_be_a_neighbouring_cell`.

**Cost.** A row that omits a last numeric cell, after two numbers, needs its trailing separator.

## Percentages, multiples and payslip items were paid as wages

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

## An outdated result of a formula was paid

Found by a model that tested payroll files. A workbook stored 1,200.00 for a formula that gives 800.00, and asked for a calculation
when it is opened.

**Cause.** The reader ignored `fullCalcOnLoad`, so it paid a value that no spreadsheet would display.

**Fix.** In such a workbook, a wage whose amount or address is a formula is refused, and the message names the cell. Totals are still
compared with the sum.

**Test.** `refuses_a_wage_whose_formula_is_marked_as_outdated`.

**Cost.** A program that stores correct results and also sets the flag, as XlsxWriter does, needs a save in a spreadsheet or plain
values.

## `1,250` before an omitted number paid 1.00

Found by a model that tested clients. Under `Account,Net pay,Hours`, the row `A,1,250` paid 1.00.

**Cause.** The row has the bytes of a wage of 1.00 for 250 hours, and the reader accepted any number that fits the next column.

**Fix.** The other rows decide. A row is refused if the joined number is nearer, by ratio, to the median of its column than the number
by itself, or if every amount is below 100 and joinable. The same holds for a sum before the amount. Refusing every joinable row was
rejected, because `980,160` is an ordinary wage with its hours. A split row whose first part is an ordinary wage of the file, such as
`980,50`, is what a spreadsheet displays as 980 and 50, and no reader can tell it from that.

**Test.** `refuses_a_split_amount_that_fills_the_last_column` failed first; `reads_a_small_number_before_one_of_three_digits` is the
control.

**Cost.** A whole sum under 1/32 of its median, before a number of 3 digits, needs quotes or a workbook.

## A split `1,950.00` before an unknown header paid 1.00

Found by a model that tested the payroll fixes. Every row of a CSV file ended in an unquoted `1,950.00` and omitted a last column named
"Message".

**Cause.** Any number was accepted under an unknown header.

**Fix.** Such a column counts as numeric only if at least one row cannot be read as a split amount.

**Test.** `refuses_a_split_amount_before_an_unknown_header`, which was an expected failure.

**Cost.** A file in which every whole wage and its next cell also read as one amount is refused until it has decimals or quotes.

## Deductions and thousands were paid below titles that the reader passed over

Found by a model that tested the clients. It was paid 50.00 of deductions below "After-tax deductions", below `Deductions,,EUR` and
below a title above the first header, and 1.25 for 1,250 below "in TSD EUR" and "Amounts in $000".

**Cause.** Three kinds of row never reached the check of titles: leading rows, rows with a text in place of the amount, and rows with
an amount of 0. Two exemptions were too wide: every word after "after", and every "TSD".

**Fix.** Each of those rows is checked for a title of deductions, and the exemptions cover only notes and names. Titles in unknown
words remain a limit of reading words.

**Test.** `refuses_deductions_below_any_kind_of_row_that_names_them` and `refuses_a_title_that_names_a_multiple` failed first;
`reads_wages_below_notes_and_column_groups_that_name_deductions` is the control.

**Cost.** A file whose title names deductions, and whose header says only "Amount", needs that title deleted.

## A totals row with an address was paid

Found by a model that tested clients. A report that repeats the worker's address on a "Subtotal" row paid each worker twice.

**Cause.** Any row with an address was a wage, whatever its label.

**Fix.** A wage with a totals label is refused if its amount is the sum of the unlabelled wages of the file, of its address or of an
adjacent section. Refusing it is safer than skipping it, because a label can also be a name.

A label that fills its cell is refused with any amount, because totals are rounded.

**Test.** `refuses_a_totals_row_with_an_address`.

**Cost.** One more pass over the rows; not measured.

## A header of two rows paid the year's sum

Found by a model that tested clients. With "YTD" above "Net", or "Tax" above "Payable", that column was paid without any option.

**Cause.** Only one row of the header classified the columns.

**Fix.** The selected column is refused if an adjacent row gives it a further label, directly or as a merged group. Titles, currencies,
column numbers and parts of a known header do not count. A label above counts only if several columns hold money.

**Test.** `refuses_an_amount_header_that_another_row_qualifies`.

**Cost.** A harmless but unknown label directly above or below the amount's header needs `--amount-column`.

## A last worker without an address counted as the totals row

Found by a model that tested fixes. A worker whose wage was the sum of the two others was not paid, and not reported.

**Cause.** Any first or last row with the sum and no address was a totals row.

**Fix.** Without a known label, a row with a name is a wage if its amount is at most 5 times the largest wage.

**Test.** `refuses_a_worker_without_an_address_whose_wage_is_the_sum_of_the_others` failed first.

**Cost.** In a payroll of a few workers, a totals row with an unknown label in the name column needs the label "Total".

## A second address column was ignored

Found by a model that tested payroll files. With `Old account,New account`, a wage went to the old account unless the first row had a
new one.

**Cause.** The candidates for the address column came from the first wage.

**Fix.** They come from all wages.

**Test.** `a_second_address_in_any_row_makes_the_column_ambiguous`.

**Cost.** Such a file needs `--address-column`.

## A second table was paid from the wrong column

Found by a model that tested payroll files. `Name;Wallet;Net pay;Hours` below `Name;Account;Hours;Net pay` paid the hours.

**Cause.** Only a row with the first header's address label counted as a header.

**Fix.** Below the first wage, a row with a label in the amount column is a header if it also has one in the address column, or names
any numeric column. A worker's row with words in both cells is therefore refused too, with its line, unless the amount is a placeholder
such as `n/a`.

**Test.** `refuses_a_second_table_whatever_its_address_label`.

**Cost.** Each table needs its own file.

## The gross wage was paid if the net column could not be read

Found by a model that tested payroll files. `Salary, Tax, Net to bank`, with formulas that had no stored result in the last two
columns, paid the salary.

**Cause.** A column with an unknown header counted as money only if one of its cells could be parsed.

**Fix.** `may_hold_money` also counts failed and uncomputed formulas, numbers in unsupported formats, and text such as `1170,-`. Dates
and percentages became a kind of their own, so that they make no file ambiguous.

**Test.** `an_unreadable_column_of_money_makes_the_amount_ambiguous`.

**Cost.** Such a file needs `--amount-column`.
