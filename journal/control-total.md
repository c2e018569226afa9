# Payroll files: list what is harmless

**Problem.** Sixteen fixes had grown lists of dangerous words, and models still found six more ways to pay a wrong amount with `--yes`:
`单位：分` paid 82,000.00 for 820.00, and a type column, a status column, a second currency, a total above the header and a bank's name
header were all ignored.

| Option | Verdict |
|---|---|
| More dangerous words | Failed four times. Every language and exporter has others |
| Always require a total, or an import profile | Safe, but breaks every ordinary file and script |
| List what is harmless, and require `--total` for the rest | Chosen |

The reader now returns *doubts* beside the wages. The old word lists remain, frozen, and can only add a doubt. `sections.rs`, the
payslip rule and three refusals are gone, so the three files that they wrongly refused can be paid.

**Beyond the first design.**

- A note column may vary, but a note that is only an exclusion ("Cancelled", `作废`) is a doubt. So are payslip words in the notes of one address.
- A column of only 0 and 1 is a doubt, and so is a varying numeric currency code. The design looked only at text.
- A constant column is checked too: a type that is "Deduction" in every row did not vary.
- An unknown label with a date ("Acme: January 2027") counts as a plain title, because it adds no case that a title lacks.
- `单位` also introduces a company, so a value that ends like an organization's name is harmless.

**Files written without sight of the code.** A model wrote 32 ordinary and 60 misleading files in five languages. The first reader
demanded an option for 17 of the ordinary ones, and accepted 20 of the misleading ones. These rules followed, and the files are
in `tests/payroll_files`:

- A clerk's remark ("Notes", `备注`) is no memo. It was free text, so "already paid in cash" was paid. Its words must now be known to be harmless.
- A constant status must be a known value, and two rows of one address without a name must agree in all but the sent memo.
- A missing last page, a last amount that is cut off, leading zeros and a Chinese total in words that differs are doubts.
- So is a first or last row with the sum of the others, as a batch's debit has. Wages of 10, 20 and 30 are ordinary, so it takes 3 other rows, or cents.

The harmless lists generalize poorly. With all 32 files read, 11 of 12 new ordinary files still needed an option, until the lists
grew again and name headers were recognized word by word. Then 7 of 10 further ones did, mostly for one unknown header. Now one
word for a workplace makes a header harmless, and a first text column with distinct values holds the names if no other column does.
No fresh files have tested that. Expect a real export to need `--total` often.

**Cost.** Department titles, itemized rows, a worker without an amount, and an unusual remark now need `--total`.
The crate grew, because the harmless forms of titles and signature lines take more code than the deleted refusals.

**Reservations.** Five of the 60 misleading files were still paid: titles such as "Draft, do not pay" and "Annual salaries", a remark in
a title or after an approver's name, and a constant `D/C` column. A list of harmless title words would refuse every title with the name of a
business, which no list holds. So titles stay harmless by default, and a list of negations and document states adds a doubt. A signer's
label now accepts one name and no further phrase, which needs no word list. The 13 files that test this were written with sight of the rules.

**Remaining case.** A title in unknown words on a draft, on a first payroll in thousands, or on a file of only deductions is paid as displayed.

No rule can close it while ordinary files need no option. "Utkast payroll January" and "Utkal payroll January" differ only in a word that no
list holds; the first is a Swedish draft, and the second names a business. The rows, the sum and the ledger are the same for both.
Comparing a title with that of the directory's last payroll was considered. It cannot help a first file or a restored copy, and it refuses
"Acme Ltd" after "Acme". Only a fact from outside the file decides, which is what `--total` and the prompt are.

That is why [payroll-review](payroll-review.md) gave up "ordinary files need no option": any unknown word now needs a total.
