# Payroll, sweeps and disclosures

Unless a number is given, the options were compared by reasoning, not built.

## What makes a wage "the same wage"

A clerk reruns a killed payroll, often after sorting or correcting the file, sometimes from a restored wallet, and often without
an id. Paying twice cannot be undone.

| Option | Outcome |
|---|---|
| The line number is the part index | Sorting the file makes every row a conflict, and swapping two lines that are half paid has no safe answer. |
| A progress file beside the payroll | It is lost with the disk, and is a second record that can disagree with the ledger. |
| A 32-bit hash of the row is the part index | About 1% of 10,000-row files have a collision, and nearly all at 200,000. |
| Match rows to the id's history by address and amount (chosen) | Needs no state but the payer ciphertexts. Equal rows match by count. A paid part without a row is a refusal. |

Without an id, a digest of the sorted rows names the run, so a corrected file gets a new id. The first idea was to refuse it only
if it shares an identical row with an earlier run, or an address with an unfinished one. That pays everyone twice when the clerk
first paid the gross column and then reruns with the net column. So any address that an earlier payroll has paid requires an
explicit id. The price is one refusal in the second month, whose message says what to type. Wages have part indexes from 1 and
single payments 0, so a restored wallet knows which payments were wages.

## Funding 667 payouts at once

A payout spends 2 notes, and its change is usable one block later, so one large note allows one proof at a time.

| Option | Outcome |
|---|---|
| One note for each core, reused through its change | About 3 splits, but every core waits for a block after each proof. The remainders end as fragments that need sweeps, so the fee is unknown beforehand and an exact balance fails near the end. |
| A tree of splits that gives each payout a note of exactly its cost (chosen) | 49 more transactions for 667, or 7%. No payout waits for another, and the fee is exact. |

Rows are sorted by a digest keyed with the outgoing viewing key. That hides the file's order, and unlike a shuffle it forms the
same groups after a kill, so the notes that were already split are found again. `interruptions_add_no_transaction` interrupts
every round at random with an exact balance. After an edit the groups can differ; the next run then prices the sweeps it needs.

In the global thread pool, a sync's decryption would queue behind all proofs in flight while the anchor ages, so each proof of a
batch gets its own pool with its share of the cores. A background sweep would merge the freshly split notes, so sweeps stop while a
payroll holds its lock.

## Sweeps

The wallet used to reserve one sweep for each core, wait for all their blocks, and repeat: 45 barriers for 10,000 notes on 32
cores. Now a round is a whole level of the tree, and a sweep reserves its notes and anchor only when a core is free, which leaves 4
or 5 barriers. Each sweep removes 7 notes, so the count is the minimum for the 8-input circuit.

Measured with real proofs on 32 cores that other work kept at a load average near 100: 1,000 wages took 10.2 s in one run, and
sending 1,000 notes 57 s and 36 s in two. In the second, the first round of 125 sweeps took 28 s, and the other two rounds and the
payment 8 s. With its funding payroll that run used 317 CPU seconds against 42 for a payroll alone, so a sweep costs about 1.9 CPU
seconds and proving is the limit. The old barriers and the global pool were not timed.

## Verifying a disclosure

| Option | Outcome |
|---|---|
| The verifier asks a gateway for the output | Tells the gateway which payment is disputed. |
| A self-contained proof with both Merkle paths and a certificate | No request at all, but the payer would store paths and a certificate for every payment that it ever makes, or fetch them with the same leak. |
| A new circuit | Would hide the transaction too, at the price of a fourth trusted setup. |
| The output's seed, and a download of an aligned run of 64 epochs (chosen) | The payer stores 32 bytes. The download is about 1 MB at 64 outputs a second, and 700 MB at the peak of 40,000, by count. |

## File variants

130 rewritten forms of a 5-row CSV file and workbook ran through `--dry-run`: 113 gave the same wages, none was misread, and 17
were refused with their cause. 16 of those had no usable amount. The other wrote `1.25000E+03` in a CSV file, which stays refused,
because a spreadsheet that shows an exponent has usually rounded the number.

## Selecting the amount column

The first reader took the only numeric column if no header was known. It paid row numbers when the salaries had an unknown currency
sign, and employee ids when the bonus column was empty. It also took "Amount" beside "Tax" and "Payable".

| Option | Result |
|---|---|
| Exclude columns that look like ids (consecutive integers) | Rejected without a trial: staff numbers need not be consecutive, and wages can be |
| Always require `--amount-column` | Safe, but every existing script breaks, also for a file with two columns |
| **Classify headers, and select only if one column remains that can be what is due** | Chosen. A file without a header now needs `--amount-column`, because a roster of addresses and staff numbers looks the same |

A workbook's cell is paid only if its number format displays that amount. A value of 1234.50 under `#,##0` is refused, not rounded:
the clerk sees 1,235, and either choice would be a guess.
