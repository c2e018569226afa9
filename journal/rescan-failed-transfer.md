# A rescan failed a pending clear transfer

- Found by: a model that tested a shop's wallet.
- Symptom: after `till rescan`, a pending `send-clear` was `failed` and `unpaid`. It then settled, and its repetition paid twice.
- Cause: every replayed debit failed the holder of the clear nonce, whatever its nonce was.
- Fix: a debit fails a stored transaction only if it has used that transaction's nonce or a later one.
- Test: `rescan_keeps_clear_transfer_pending`.
- Cost: none.
