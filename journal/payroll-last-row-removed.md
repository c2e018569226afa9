# Other copies said `unpaid` after the last unsent row was removed

- Found by: a model that tested the clients.
- Symptom: one row's invoice expired, the employer removed it, and the repetition succeeded. A restore and the viewing key said
  `incomplete` for good.
- Cause: only a split or a payout put the wage count on the ledger, and a run with nothing due made neither.
- Fix: rule LOCK-6. Such a run saves one transaction without a payee, whose id is that of a split, if the ledger holds another count.
  A split now also ends the precedence of a directory's own count, as a payout does.
- Tests: `other_copies_learn_that_the_last_unsent_rows_were_removed`, `other_device_learns_that_the_last_unsent_row_was_removed`.
- Cost: one fee, which is quoted and needs the confirmation. A wallet without that fee succeeds as before, and a later repetition
  updates the count. No format changes.
