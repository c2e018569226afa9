# A restored `api.sqlite` of release 0.4.0 reset the limit of 24 hours

- **Found by** a model that tested the fix of [lost-database-resets-limit.md](lost-database-resets-limit.md).
- **Symptom:** a file copy from before the upgrade could spend `--approval-above` again.
- **Cause:** the migration exempted every payment before its own time, including those made after the copy.
- **Fix:** it exempts only the payments up to the file's last charge or approval.
- **Test:** `migration_exempts_no_payment_after_the_last_judgement`.
- **Found after that fix:** a block is later than the judgement of its payment, so the last payments of release 0.4.0 counted twice, or once although
  approved. A margin after the last judgement would exempt payments that the file has not seen. Each of those charges now covers the first id with its
  amount that was saved at most 5 minutes after it, and each approval its own id. So the sum of the charges never falls below what was paid without approval.
  `payment_that_release_0_4_0_has_judged_is_not_charged_again` shows it.
