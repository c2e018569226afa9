# A stopped chain could not resume after 4 key changes

- **Found by** a model that tested the operator's tools.
- **Symptom.** Six nodes voted, and the 4 with new keys stayed in `rejoining` without a cause.
- **Cause.** A new key signed nothing below its first view. That must be above the current view, which a stopped chain never leaves.
- **Fix.** A new key's nullify votes count in every view, so the resumed nodes advance the chain to their first views. No nullification leaves its committee, so verifiers are unchanged. A node accepts nullify votes only from the newest keys that it knows: a mix of old and new keys would give a certificate that no single key set verifies.
- **Test.** `resumes_after_four_keys_of_the_stopped_chain_are_replaced`.
- **Cost.** The chain must pass each view before a quorum's first views; see [resume-before-first-views.md](resume-before-first-views.md).
