# A restored `api.sqlite` of release 0.4.0 reset the limit of 24 hours

- **Found by** a model that tested the fix of [lost-database-resets-limit.md](lost-database-resets-limit.md).
- **Symptom:** a file copy from before the upgrade could spend `--approval-above` again.
- **Cause:** the migration exempted every payment before its own time, including those made after the copy.
- **Fix:** it exempts only the payments up to the file's last charge or approval.
- **Test:** `migration_exempts_no_payment_after_the_last_judgement`.
- **Cost:** a block is later than the judgement of its payment. So the last payments of release 0.4.0 count twice, or once although approved, until
  they are 24 hours old. That errs towards an approval. A margin after the last judgement would exempt payments that the file has not seen.
