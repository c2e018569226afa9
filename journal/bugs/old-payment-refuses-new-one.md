# An idle device refused a payment because of one that was a week old

- **Finder.** A model that tested 0.4.0.
- **Symptom.** The first `send` after a week failed with `interrupted_payment`, until another command synced.
- **Cause.** The first check of GUARD-1 took the time from the stored cursor.
- **Fix.** If the stored data refuses the payment, the wallet reads the newest block and checks again. Stored data decides only if no
  gateway answers.
- **Test.** `idle_device_refuses_an_equal_payment_for_one_day_only`.
- **Cost.** One request before a refusal.
