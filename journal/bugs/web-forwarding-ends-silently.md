# The web wallet's forwarding ended without a warning

- **Found by** a model that tested 0.4.0.
- **Symptom.** Neither the removal of a locked wallet nor a restore of the new words said that old codes are no longer forwarded. Nothing reported that the browser may evict the storage.
- **Cause.** The warning needed an open wallet, and the result of `navigator.storage.persist()` was discarded.
- **Fix.** The removal looks at the stored generations, which needs no key. A wallet with a predecessor that the phone lacks says so. Each start requests persistence, and home warns while it is refused.
- **Tests.** `move.spec.ts` and `storage.spec.ts`.
- **Cost.** None.
