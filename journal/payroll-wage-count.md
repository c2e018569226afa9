# An interrupted payroll was `paid`

- **Found by:** Three models that tested the shop, the record of requests and light wallets.
- **Symptom:** After Ctrl-C or a closed connection, `payment --id` said `paid` with 15 of 600 wages, also on a restored copy.
- **Cause:** The lookup combined the stored wages, and nothing recorded how many there should be.
- **Fix:** Rule LOCK-6. The unused `part_index` of each payout's change holds the wage count, and schema 9 stores it beside the
  count of the last local run. The migration derives that from the stored lines. The new state `incomplete` has the outcome
  `unpaid`.
- **Tests:** `interrupted_payroll_is_not_paid_in_any_copy`, `interrupted_payroll_is_not_paid_on_any_device`,
  `payrolls_of_schema_version_8_have_their_true_state`.
- **Cost:** No fee and no ledger format. A payroll that an earlier release ran in another directory is `unknown` until it is
  repeated. Another copy learns of an edited file only from its first payout.
