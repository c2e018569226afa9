# A move of a tiny clear balance ended the wallet and reported no move

- **Finder.** A model that read the code of 0.4.0.
- **Symptom.** With a clear balance of at most two fees, `has_moved` was false, but the old wallet refused payments.
- **Cause.** The shield was saved under the id of a move, and left too little to forward.
- **Fix.** A move shields only if a payment can follow.
- **Test.** `clear_balance_that_cannot_be_forwarded_does_not_end_the_wallet`.
- **Cost.** None.
