# An invoice was issued expired, and a failed payment had a fee

- Found by: a model that tested a shop's wallet.
- Symptom: while its shard was stalled, a till issued an `open` invoice whose expiry had passed. A `failed` entry had a fee of 0.01.
- Cause: a lifetime counted from the shard's last block. A failure kept the fee of the pending entry.
- Fix: in a stale wallet, a lifetime counts from the time that both the root and the local clock have reached, so one wrong clock
  cannot extend it. A failure sets the fee to 0, and the migration corrects stored entries.
- Not covered: if the root is stalled too, the wallet cannot tell the stall from a wrong local clock. The invoice then has `stale: true`,
  and can expire before anyone can pay it.
- Test: `invoice_of_a_stalled_shard_has_its_whole_lifetime`, `failed_payment_has_no_fee`.
- Cost: none known.
