# Approvals omitted the addresses, and an invalid one was counted

- **Found by** a model that reviewed the code, and one that tested key changes.
- **Symptom.** `apply` stored addresses that were edited after the approvals. `approve` reported 7 approvals although one was made with a stale network file, and `apply` then failed.
- **Cause.** The signed message had only the key and the view, and `approve` counted signatures without verifying them.
- **Fix.** An approver also signs both addresses, in a second signature that stays in the proposal file. Both commands show the addresses, count only approvals whose two signatures are valid, and name the seats of the others.
- **Test.** `only_current_approvals_of_the_same_addresses_count`.
- **Cost.** Proposals have format version 2. The first fix refused those of earlier releases, which the format fixtures caught. [proposal-downgrade.md](proposal-downgrade.md) says how they apply. Blocks and network files are unchanged.
- **Regression.** A model that tested the fix found that `approve` reported 1 approval after an edit of the address, although 8 still bound the committee. `approval_count` now counts by rule SEAT-1, and `address_approval_count` what `apply` uses.
