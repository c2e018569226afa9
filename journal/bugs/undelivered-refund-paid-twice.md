# An undelivered refund was paid under two ids

- **Finder.** A model that tested the first fix of refund keys.
- **Symptom.** A refund with a key came back. It was repeated without the key, and then with it, and both paid.
- **Cause.** A refund without a key repeated only live ones.
- **Fix.** It takes the id and the memo of an equal refund that has come back and is still due.
- **Test.** `refund_without_a_key_repeats_an_undelivered_one_that_has_a_key`.
- **Cost.** None.
