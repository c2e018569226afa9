# The id of a refunded payment paid another amount or memo

- **Finder.** A model that tested 0.4.0.
- **Symptom.** After a refund of 10, a copy that had not synced paid 200 under the same id. Any copy paid it with another memo.
- **Cause.** The amount was compared before the sync, and the planner accepted any terms after an attempt that had paid nothing.
- **Fix.** `is_attempt_of` is the only comparison, and runs before and after the sync. Only a payment of the whole balance may change its
  amount, and only an id that no user has chosen its memo.
- **Test.** `refunded_id_pays_no_other_amount_or_memo`.
- **Cost.** None.
