# A paid light invoice of 0.2.0 was `open` after its recovery

- Found by: a model that tested the clients.
- Symptom: on a restored shop, `request --recover` returned a new `open` invoice, which the customer paid again.
- Cause: 0.2.0 gave the address a random nonce, so no payment matched the id, and a recovery without a match issued a new invoice.
- Fix: such a recovery fails with `ambiguous_recovery` and the time of the newest payment of that amount that belongs to no stored request.
- Not covered: the same request without `--recover`. The ledger holds nothing that tells it from a new sale of that amount.
- Test: `recovery_is_refused_while_an_unidentified_payment_has_its_amount`. `restore_refuses_paid_order_id_of_an_earlier_release` is
  expected to fail.
- Cost: that recovery reads all incoming payments, and another copy's sale of the same amount refuses it too.
