# A successor took every light wallet for a payee of the old one

- **Finder.** A model that tested 0.4.0.
- **Symptom.** A payroll without an id failed with `ambiguous_payroll` for a member whom the old wallet had never paid.
- **Cause.** The default requests of all light wallets have one order tag, from which the digest derived.
- **Fix.** The digest of a default request derives from its whole address.
- **Test.** `default_request_of_one_light_wallet_is_no_payee_of_another`.
- **Cost.** None. A digest that 0.4.0 has saved keeps its effect.
