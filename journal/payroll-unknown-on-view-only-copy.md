# A view-only copy could not end the `unknown` of an earlier release's payroll

- Found by: a model that read the payroll code.
- Symptom: the accountant's wallet said `unknown` for good. The guide advised a repetition, which needs the spending key.
- Cause: the ledger holds no count for such a payroll, and only a run stored the count of a file.
- Fix: in a view-only copy, a dry run stores that count, which applies until the ledger holds one.
- Rejected: a repetition that saves the count on the ledger. It would cost a fee for every finished payroll.
- Test: `dry_run_ends_the_unknown_state_of_a_view_only_copy`, on a network of release 0.2.0.
- Cost: none. The answer is that of the given file, which must hold every paid wage.
