# Two confirmed clear transfers made one

- Found by: two models that tested the wallet under load.
- Symptom: two copies ran the same `send-clear` within one block. Both printed `settled`, and the payee got one amount.
- Cause: a clear transfer has no random field, so both built one transaction, and each took it for its own.
- Fix: rule LOCK-8. The signature gets a hedged nonce, and the command reads the saved block to see whose signature it holds. The other
  copy pays with the next nonce. A random field would have needed a new block version.
- Test: `equal_clear_transfers_of_two_copies_are_two_transfers`, `signatures_with_other_entropy_differ_and_verify`.
- Cost: each clear transfer downloads one segment of whole blocks. If the losing command is interrupted, `send-clear --id` reports
  `failed` once, but `payment --id` reports the other copy's transfer, which has the same id.
