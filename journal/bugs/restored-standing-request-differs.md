# A restored light wallet printed another address for a paid standing request

- **Found by** a model that tested proofs of income.
- **Symptom:** `request --standing` with the old id printed a new address, for which the employer's `confirm-payments` found no payment.
- **Cause:** the address depends on the id and on the index of its tag key, and every new request took a free index.
- **Fix:** a standing request takes the index that an earlier payment to its id shows.
- **Test:** `restored_wallet_repeats_a_paid_standing_request`.
- **Cost:** none. An unpaid request still gets another address, because no ledger shows its index.
