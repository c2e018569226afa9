# A refused request resumed a payment that was being cancelled

- **Found by** a model that tested 0.4.0.
- **Symptom:** after `cancel` had withdrawn a pending payment, a repetition got 403 `approval_rejected`, and the payee got the money.
- **Cause:** `begin_payment` ended the withdrawal, and every front end calls it before its checks.
- **Fix:** only `pay` and `run_payroll` end it, after they have compared the terms with the history.
- **Test:** `only_an_accepted_repetition_ends_a_withdrawal`.
- **Cost:** a repeated payroll, or a payment of the whole balance, plans first, so it waits until a withdrawn transaction is saved or expires.
