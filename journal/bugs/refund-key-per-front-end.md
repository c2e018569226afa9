# The web wallet and the command line paid one refund twice

- **Finder.** A model that read the code of 0.4.0.
- **Symptom.** A refund of 10 that was repeated on another front end, or on a device that had synced less, paid the customer 20.
- **Cause.** The web wallet derived its own key from the number of refunds that it knew before its sync. The command used the amount.
- **Fix.** Only `plan_refund` derives a key, after the sync. Without a key, any live refund of that amount makes the call a repetition,
  whichever key that has. A further one needs a key, or the number of equal refunds that the user has confirmed; the web wallet asks for
  that with a checkbox.
- **Test.** `second_equal_refund_needs_a_key_or_a_confirmation`.
- **Cost.** `refund` without `--id` now repeats an equal refund that had an id, instead of paying again.
