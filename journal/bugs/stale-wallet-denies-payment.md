# A stale wallet denied a settled payment and its funds

- **Finder.** A model that tested 0.4.0.
- **Symptom.** Through a gateway that was behind, `disclose` gave `unknown_payment` and `send` gave `insufficient_private_funds` for an id
  that another copy had paid.
- **Cause.** These calls synced, and then ignored that the sync had passed no fence.
- **Fix.** Payments, quotes, payrolls, disclosures and confirmations fail with `stale` in place of an error or a selection that relies on
  what the store lacks.
- **Test.** `stale_copy_denies_neither_a_payment_nor_its_funds`.
- **Cost.** None.
