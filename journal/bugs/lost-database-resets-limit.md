# A lost `api.sqlite`, or a restore, reset the limit of 24 hours

- **Found by** a model that read the journal of 0.4.0. A model that tested the first fix found two more ways.
- **Symptom:** the API could spend `--approval-above` again after each restore. After the first fix it still could if the restored directory had
  served before, or if a command had added a row to a payroll of the API.
- **Cause:** only that file had the charges. The first fix recomputed them once, for a new file, and exempted a whole id by its newest transaction.
- **Fix:** every start takes the missing charges from the history, after a fence. Both databases record outputs instead of ids: the wallet those of
  its commands, and `api.sqlite` those that it has judged. [server-state.md](../server-state.md) has the options.
- **Tests:** `check_limit` of `token_client.py`, `limit_counts_payments_after_a_backup_that_was_served`,
  `restored_limit_counts_a_payroll_that_a_command_has_extended` and `restart_charges_no_payment_twice_and_no_approved_one`.
- **Cost:** for up to 24 hours after a start, the payments of other copies count too, and so do those of a run without a limit. Exported claim
  links are not in the history, and stay forgotten. Both databases keep 48 hours of commitments.
