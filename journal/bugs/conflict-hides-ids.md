# A wallet with `history_conflict` did not show the ids to repeat

- **Found by** a model that read the guide to recoveries.
- **Cause:** the conflict refuses every read of the store, and only the store has the ids of undone payments.
- **Fix:** `history` still fails, but lists the live entries as `unverified_payments`. They have no status, because any may be undone.
- **Tests:** `undone_payment_ends_all_answers_in_every_later_process`, and `sync_with_replaced_history` on real processes.
