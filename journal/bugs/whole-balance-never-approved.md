# A payment of the whole balance could not be approved on a busy wallet

- **Found by** a model that read the code of 0.4.0.
- **Symptom:** each incoming payment made the repetition open a new approval.
- **Cause:** the digest of the terms had the current balance.
- **Fix:** it has only the payee and the memo. The approval has `all`, so that its approver knows that the amount can grow.
- **Test:** `approval_of_the_whole_balance_outlasts_an_incoming_payment`.
- **Cost:** such a request needs a new approval after the upgrade.
- **Found after that fix** by another model: the upgrade also turned a rejection into a pending approval. A rejection under the earlier digest now
  still applies, as `rejection_of_the_whole_balance_outlasts_the_upgrade` shows.
