# Approvals omitted the addresses, and an invalid one was counted

- **Found by** a model that reviewed the code, and one that tested key changes.
- **Symptom.** `apply` stored addresses that were edited after the approvals. `approve` reported 7 approvals although one was made with a stale network file, and `apply` then failed.
- **Cause.** The signed message had only the key and the view, and `approve` counted signatures without verifying them.
- **Fix.** An approver also signs both addresses, in a second signature that stays in the proposal file. Both commands show the addresses, count only approvals whose two signatures are valid, and name the seats of the others.
- **Test.** `only_current_approvals_of_the_same_addresses_count`.
- **Cost.** A proposal that 0.2.0 has approved and not applied must be approved again. Blocks and network files are unchanged.
