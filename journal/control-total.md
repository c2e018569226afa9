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

**Rejected.** Treating a row that equals the sum of the others as a balancing debit: wages of 10, 20 and 30 are ordinary.

**Cost.** Department titles, itemized rows, a worker without an amount, and an unknown name column in under 8 rows now need `--total`.
The crate grew, because the harmless forms of titles and signature lines take more code than the deleted refusals.

**Remaining case.** An unknown plain title on a first payroll in thousands, or on a file of only deductions, is paid as displayed.
