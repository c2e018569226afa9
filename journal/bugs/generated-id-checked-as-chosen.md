# `send` without an id failed with `move_incomplete`

- **Finder.** A model that tested 0.4.0.
- **Symptom.** A copy of a new wallet refused a payment without an id while the move had not ended, although the error said that it makes
  those. The web wallet had the same fault.
- **Cause.** The origin of an id was an option that defaulted to "chosen", and one call site omitted it.
- **Fix.** `Transfer` and `PaymentRequest` have a required `id_origin`.
- **Test.** `successor_that_is_restored_before_the_end_of_the_move_pays_no_id`.
- **Cost.** None.
