# A proposal that was edited to format version 1 had unsigned addresses

- **Found by** a model that read the fix of [key-change-approvals.md](key-change-approvals.md).
- **Symptom.** Whoever passed a proposal on could set `format_version = 1` and other addresses. `apply` stored them, and printed a warning afterwards.
- **Cause.** The approvals that verifiers check are the same in both versions, so an edited file equals one of 0.2.0.
- **Fix.** `apply` takes no address from a file of version 1 alone. The operator states both, and the file must agree. `approve` reports 0 approvals of such a file's addresses.
- **Rejected.** Signing the version in the approvals: no verifier of 0.2.0 would accept the change. Refusing version 1: a change that some nodes have applied must be completed.
- **Test.** `only_current_approvals_of_the_same_addresses_count`.
- **Cost.** A proposal of an earlier release needs `--peer-address` and `--api-url`.
