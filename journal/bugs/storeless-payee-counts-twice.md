# The generator's storeless payee counted a payment twice

- Found by: the checker, in the first run with 5,000 member payments/s on many machines.
- Symptom: about 47 of 250,000 payees "showed a payment that the ledger has not settled". The message named neither value.
- Cause: the storeless payee summed the records of one update. A tail table and the table of the seal can both hold a payment, and their answers can
  arrive in one update. A production wallet stores a note once, and the test shows that it was not affected.
- Fix: the payee takes one record. The violation now states the shown and the settled value.
- Test: `payment_in_two_answers_of_one_update_counts_once`.
  At 250 payments/s on one machine, a run had 59 such violations before the fix and none after it.
