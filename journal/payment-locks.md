# Paying each wage once

## Problem

The history told which wages were paid, and two copies of a wallet were expected to select the same notes. After income or an added row
they did not. A payroll that was continued from the mnemonic paid 9,007.00 for 5,375.00.

## Options

An exhaustive model gave a counterexample for each of the first four.

| Option | Result |
|---|---|
| Deterministic note selection | The fault above |
| One head note; a second copy waits one anchor window | The first copy returns with a fresh anchor, and both pay |
| One head note; a second copy spends the run's notes | The copies cancel each other's funding forever |
| Lanes that each copy computes from its file | An added row moves a wage to another lane |
| **Lanes whose boundaries are on the ledger** (LOCK-1 to LOCK-5) | No counterexample |

A lock occupies an input, so a payment from two notes needs the sweep circuit, and a payroll's first split needs one note.

A payroll of 10,000 has 112 lanes of 6 payouts. A round for each position would idle the cores 6 times. Instead a round queues up to 8
payouts of a lane, and each checks that the locks before it were spent by exactly its predecessors.

## Refunded wages

A local "paid otherwise" flag would be lost in a restore, and the restored wallet would pay again. So the mark is the wage's next attempt,
with the amount 0. It spends the lane's lock and costs one fee. It counts even if it is refunded.

## Tests

Seven seeded scenarios run the real code with 2 or 3 copies. We planted seven of the model's faults in that code:

| Fault | First version of the tests | Final version |
|---|---|---|
| No lock; no sequence; local boundaries; an unsaved predecessor | Found | Found |
| The lane depends on the amount | **Missed** | Found: paid twice |
| All lanes share their part indexes | **Missed** | Found: a wrong refusal |
| The sequence is read after the wages | **Missed** | Found only by a scripted test |

Random delays rarely had both copies' payouts in flight at once, so half of the seeds now hold all payouts for a while. The tests also
accepted any conflict as a refusal. The stricter version found a real bug: a payroll whose reservations all expired ended with "no such
payment". The test with real binaries found that two processes that wrote one result file shared a temporary name.

## Counts in public

A lone last wage had the 2-output shape, which gave the exact headcount. Every payroll transaction now has 16 outputs.

A random sweep threshold alone hides nothing: each sweep removed exactly 7 notes, so the sweeps still count the sales. Each background burst
now also draws 5 to 8 real inputs for its sweeps. That costs about a third more sweep fees (derived). The mean over many bursts still
estimates the number of sales.
