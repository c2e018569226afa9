# An invoice expired before it could be paid while the root and its shard were stalled

- Found by: a model that read the wallet.
- Symptom: the lifetime of a new invoice counted from the start of the stall.
- Cause: during a stall of the shard, the lifetime counted from the root's time, which had stopped too.
- Fix: a stale scan wallet or till counts it from its own clock. A light wallet does not: it cannot tell two stalls from a phone's clock
  that is ahead, and its tags limit the days on which it finds a payment. Its invoice has `stale: true`, and ends as `unpaid`.
- Test: `invoice_has_its_whole_lifetime_while_the_root_is_stalled_too`.
- Cost: with a clock that is ahead, an invoice stays payable, and so `wait`, for that much longer.
