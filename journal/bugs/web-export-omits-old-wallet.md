# The web wallet's export had one row for all forwarded money

- **Found by** a model that read the code.
- **Symptom:** after a move, the export showed a wage to an old code only as money from "Your old wallet", and no earlier payment.
- **Cause:** it read only the open wallet.
- **Fix:** it lists each wallet of the phone in turn, oldest first, and marks the old ones' rows. Each has its own running balance, so the
  last row still has the balance of the home screen. One balance over all wallets would include money that is not forwarded yet.
- **Test:** the export step of `move.spec.ts`, which failed before.
- **Cost:** a forwarding has two rows, one in each wallet.
