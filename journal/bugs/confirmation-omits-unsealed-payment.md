# `confirm-payments` silently omitted a settled payment

- **Finder.** A model that tested 0.4.0.
- **Symptom.** While the root was down, the confirmation lacked the newest payment within the shard.
- **Cause.** The default selection took the payments that had a disclosure.
- **Fix.** It selects by status, and fails with `payment_unsealed` while the root has yet to seal one.
- **Test.** `confirmation_omits_no_settled_payment_that_the_root_has_yet_to_seal`.
- **Cost.** During an outage of the root, older payments need `--id`.
