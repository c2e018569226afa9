# What a server knows after a restore

`backup` omits `api.sqlite`, so that a restore revives no revoked token. In 0.4.0 it thereby also lost the charges and the positions of the
webhooks. The options below were compared by reasoning; only the chosen ones were built.

## Charges

| Option | Verdict |
|---|---|
| Keep them in the wallet's database | Rejected. A backup lacks the later ones, and a mnemonic all |
| A new file allows nothing for 24 hours | Rejected. Every first installation would need approvals for a day |
| A new file counts all outgoing payments of 24 hours | Rejected. Yesterday's payroll on the command line would have the same effect |
| As before, except the ids that this directory has paid without a guard | Failed. A restored directory can have an old file, and a command can extend a payroll of the API |
| Each start counts the outputs that neither the file has judged nor a command of this directory has made | Chosen. It errs only towards an approval, and only after a restore or beside another copy |
| The same before each request | Rejected. It would also cover a standby that runs all the time, but the limit would then bind every copy |

A charge could also be stored early and released after a refusal. That needs a count of the concurrent repetitions, and a kill would leave the
charge. Charging within the write that stores a transaction needs neither, and the same call notices a rejection.

## Webhooks

| Option | Verdict |
|---|---|
| Start at a height | Failed in 0.4.0: a light wallet's receipts have none |
| Start at a time | Rejected. A payment has the time of its payer's block, so one that is in transit at the start would be missed |
| A cursor in `api.sqlite` | Not sufficient. Another copy of the wallet has another order, and a backup has no cursor |
| A position in the wallet's database, and the ids of the events in `api.sqlite` | Chosen. Either file can be lost or replaced |

- The saved position advances only while no message is pending, so a lost queue is built again.
- The position also covers the requests, because a recovered invoice is paid without a new payment.
- If `api.sqlite` is lost, the events since the saved position are sent again, with their old ids. No file knows which of them arrived.
- An order that is recovered after the start is announced even if its payment is older. After a restore from the mnemonic, the wallet cannot
  tell it from one that was paid during the outage.
