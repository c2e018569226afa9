# Payroll review and approval

**Problem.** In a trial, a wage 100 times too large and a changed address were paid without notice. A view-only dry run bound nothing, the
duplicate warning fired for 2,958 of 3,000 wages of an ordinary month, and no result named an employee. A draft under an unknown title
was paid by `--yes`.

## What confirms a run

A total confirms amounts, and a `plan_digest` confirms everything. The digest already existed as the revision's digest on the ledger, so
the approver can later compare it with `payment --id`. It is keyed with the viewing key, and has 128 bits.

| Option for titles | Verdict |
|---|---|
| Harmless by default, with a list of reservations | The old rule. It paid "Utkast payroll January" |
| Any text outside the table needs a total | It breaks the example of the 0.3.0 guide, whose title is "Wages January" |
| Remember the words of confirmed titles | One confirmed file with a forgotten "draft" would admit every later draft |
| Every word must be known | Chosen. The reservations, the rules for signers' names and those for qualified currencies are deleted |

The same rule covers footers, totals labels, a sheet's name, a column with one text in every row, and a remark on every wage. A test
inserts an unknown word into every such line of the corpus. It found one more hole: text before a total in Chinese financial numerals was ignored.

**Cost.** Most of the model-written ordinary files now need `--total` or `--approve`, mostly for a company's name. All are still read correctly.
Known words can still mislead: "Salaries 2027" may be annual. After a first payroll, the outlier rule stops that.

## Where names are kept

| Option | Verdict |
|---|---|
| In the memo | It has 64 bytes, belongs to the payee, and is part of a wage's identity |
| In further outputs | More fees for every payroll, and a new format on the ledger |
| In the directory, by id and wage digest | Chosen. A copy learns them from a dry run, which an approver makes anyway |

A dry run never replaces the name of a paid wage. Otherwise checking an edited January would hide a changed address in February.
A copy without names shows such a change as a joiner and a leaver, and says so.

## What is compared

- "The last payroll" is the newest one that paid more than half as many of the file's addresses as any did. The newest of all
  would be a one-row correction, or another department.
- The first version looked for a changed address only in that payroll. A model that tested it paid a new address after one month's
  absence, and in a row added to a first payroll. An unpaired employee is now looked up in every payroll, through an index of names and numbers.
- An outlier is 5 times away from each of the employee's last 3 wages. A shifted decimal mark gives at least 10. With only the last
  wage, every regular month after a correction would be an outlier.
- Equal wages are no evidence of a duplicate. The warning needs a respelled id (`2027-1`), or every wage with its memo in the last 5 days.
  It refuses nothing, because a daily payroll is legitimate.

## After 0.4.0

Testers showed that one selected payroll cannot decide whether an address has changed, and that a warning stops no script. The review
now reads all payrolls once, and gives each due wage one of three results: current, changed or unchecked.

| Option for a changed address | Verdict |
|---|---|
| Compare with the selected payroll, and accept any address that the employee ever had | The old rule. Old addresses selected the old payroll |
| Compare with the employee's newest payroll, ordered by each wage's first attempt | Chosen. A late mark or repayment does not make an old address the newest |
| Also accept the addresses of the selected payroll | Rejected. It would spare namesakes without numbers an approval after a bonus, but an old template could select itself again |

| Option for rows without a name | Verdict |
|---|---|
| Every such payroll needs an approval | Rejected: `address,amount` is an ordinary file, and its address is the identity |
| Any joiner beside a leaver needs one | Rejected: it refuses two groups that are paid in turn |
| An approval if a column may hold names, if names were known, if amounts have moved, or if a known staff has a replaced address | Chosen. A nameless file in which most addresses and all amounts change is still paid, with its joiners and leavers listed |

| Option for a repetition | Verdict |
|---|---|
| Equal wages at any time | Rejected: most months are equal |
| Every wage within 5 days, as the warning had it | Rejected: one corrected or added row, or an interrupted first run, defeats it, and it refuses every daily payroll |
| Most wages, or all that the other payroll paid, within half the observed period | Chosen. Daily equal wages need one approval, on the second day |
| An id that names the next month is no repetition | Added. That id is used up, so an early run pays February once, and not January twice. Only English month names and numbers are read |

An unchanged file under the next month's id was once listed as a wrong answer. It is none: it is exactly the input of an ordinary month with equal
wages, which `--yes` must pay. Only the time differs, and December's wages are often paid early. If that id was a mistake, the real run of that month
then pays nothing, or is refused with `paid_wage_missing`. A memo that names the earlier month still needs an approval.

The cost is that each review decodes every earlier wage of the wallet, also for a file of one row.

## Files that are older than a payroll

A new file is the employer's newest statement of each address, so the review looks for evidence against it. The file of an id that has run
before is older than every later payroll, and shows nothing. For its due wages the review needs evidence for the address: the newest later
payroll that may have the employee must have paid it. A later wage may be the employee's unless a name or a number shows otherwise, in the
file or as stored at the first run. The rule also covers an appended row and a successor that continues the id.

| Option | Verdict |
|---|---|
| Count an address that was first paid after the confirmation | The old rule. It missed a return to an older address, a later file without names, and an edited name |
| Any later payroll needs an approval | Rejected: it stops the retry of one department after another has been paid |
| Ignore a later wage whose address is in the file | Rejected: an employee with two rows can give up one address |
| Apply the rule to new files too | Rejected: it refuses two groups without names that are paid in turn |

Two cases still look like a leaver and a joiner, as they do in a first run. One is an employee without a number who changes both name and address.
The other is a pair of files without names that share no address. The first version refused that too, but the fault tests repeat exactly such
payrolls with `--yes`, as the manual of 0.4.0 allows, and nothing tells them from one group whose addresses have all changed.
