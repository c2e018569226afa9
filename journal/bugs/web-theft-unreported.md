# The web wallet showed a green "Moved" after a theft

- **Found by** a model that tested 0.4.0.
- **Symptom.** A thief's payment or move appeared nowhere. If the thief moved first, the victim was told to restore the thief's words. Payers without a saved name were "Payer 1", forwarded wages had no payer, and home showed 0.00 during a move.
- **Cause.** The page read only the moved amount, and only the names of the newest old wallet's payers, which it matched by translated text.
- **Fix.** One summary of all old wallets has the core's outflow, the unmoved amount, the payers with their last payments, and the last entries. A payment to any later wallet of the member is no loss. A payer gets a name before a new code. A wallet that another device has moved addresses both cases, and shows no code.
- **Tests.** `move.spec.ts`.
- **Cost.** After a move, each sync reads the old wallets' histories.
