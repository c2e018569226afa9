# An invoice expired before it could be paid while the root and its shard were stalled

- Found by: a model that read the wallet.
- Symptom: the lifetime of a new invoice counted from the start of the stall.
- Cause: during a stall of the shard, the lifetime counted from the root's time, which had stopped too.
- Fix: a stale scan wallet or till counts it from its own clock. A phone's clock is often ahead, so a light wallet does that only if
  no block arrives within 2 epochs, and only as far as its tags allow.
- Tests: `invoice_has_its_whole_lifetime_while_the_root_is_stalled_too`,
  `invoice_has_its_whole_lifetime_while_the_root_and_the_shard_are_stalled`, `clock_that_is_ahead_does_not_lengthen_an_invoice`.
- Cost: with a clock that is ahead, an invoice stays payable, and so `wait`, for that much longer; in a light wallet only during a stall.
  A light wallet whose clock is over 10 epochs ahead takes 2 epochs and one request more for `--expires-in`.
