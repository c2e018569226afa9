# The web wallet mislabelled proofs

- **Found by** a model that tested 0.4.0.
- **Symptom.** A proof of a refunded sale was a green "Paid to you", and a locked wallet showed a green "Valid proof" for another vendor's. After a move, a true proof was "Not paid to you", and old wages could not be proved.
- **Cause.** The check compared only the address, with only the open wallet.
- **Fix.** A locked wallet is unlocked first. The check syncs the wallet that owns the address and reads its refunds, and covers old wallets. One proof of income can have the payments of several wallets.
- **Tests.** `sales.spec.ts`, `move.spec.ts` and `payments.spec.ts`.
- **Cost.** Checking a proof of one's own sale takes a sync, and fails while the wallet is stale.
