# A paid id with another memo was `settled`

- Found by: a model that tested a shop's wallet.
- Symptom: `POST /v1/payments` answered 200 for the key of "Rent January" with the memo "Rent February", and paid nothing.
- Cause: a repetition was compared by payee and amount only.
- Fix: the memo is compared too.
- Test: `paid_id_with_other_memo_is_refused`.
- Cost: none.
