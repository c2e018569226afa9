# Other copies learned of a run only from its first wage

- Found by: models that fixed and tested payrolls.
- Symptom: rows were added on one copy, whose run saved its splits. Another copy said `paid`. Likewise it said `unpaid` or
  `unknown_payment` while such a run was about to pay.
- Cause: a split had a random id, and lookups ignored the opening.
- Fix: rule LOCK-6. A split's id holds a digest of the payroll's id and the wage count, so every saved split or payout of a run shows
  it. The id carries this because a copy that scanned with 0.2.0 keeps nothing else of a split.
- Test: `other_copy_knows_of_added_rows_from_their_split`, `other_copy_knows_of_a_payroll_from_its_opening`.
- Cost: no fee and no format. Up to three indexed queries for each reading of a payroll; not measured.

**What has no fix.** Copies share only the ledger. Before a run's first transaction is saved, the ledger is the same whether or not
the run exists, so another copy gives one answer in both cases, and without the run that must be `paid` or `unpaid`. A separate
announcement would only become that first transaction. `other_copy_knows_of_an_added_row_before_its_payout` kills a run there, and stays
an expected failure. Nothing is paid twice, and the copy with the new file says that the wage is due.
