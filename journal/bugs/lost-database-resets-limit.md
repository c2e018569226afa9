# A lost `api.sqlite`, or a restore, reset the limit of 24 hours

- **Found by** a model that read the journal of 0.4.0.
- **Symptom:** the API could spend `--approval-above` again after each restore.
- **Cause:** only that file had the charges.
- **Fix:** a new file takes them from the history, after a fence. [server-state.md](../server-state.md) has the options.
- **Test:** `check_limit` of `token_client.py`.
- **Cost:** for up to 24 hours, approved payments and those of other copies count too. Exported claim links are not in the history, and
  stay forgotten. The wallet stores the ids that its commands have paid in the last 48 hours.
