# `--all` reported an earlier payment as its own

- Found by: a model that tested a shop's wallet.
- Symptom: `--all` with the id of a fixed amount to the same payee answered `settled` and paid nothing.
- Cause: it took the amount of any live payment of its id.
- Fix: the directory stores the amount that it computed for `--all`. A paid id is accepted only with that amount, or if nothing is left to pay.
- Test: `paid_id_is_refused_for_whole_balance`.
- Cost: one database commit. After new income, another copy refuses the repetition with `payment_id_reused`.
