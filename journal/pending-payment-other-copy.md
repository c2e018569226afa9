# Another copy repeated a pending payment without an id

- Found by: the model that fixed [the repetition of a saved one](killed-payment-other-copy.md).
- Symptom: a `send` without `--id` was killed while pending, another copy repeated it from other notes, and both settled. So did a
  `send-clear` that was repeated under the same anchor.
- Cause: the lock derives from the id, which was random. The loser of two equal clear transfers paid again by itself.
- Fix: rule LOCK-9. The id derives from the terms and the earlier equal payments, so both copies spend one lock, in the shape of an
  ordinary payment. The loser is refused with `interrupted_payment`, or with `repeated_transfer` for a clear transfer.
- Rejected: a second lock, which needs the shape of a sweep; and a random id with a lock of its terms, which would not conflict with a
  repetition of that id by 0.2.0.
- Test: `pending_payment_without_id_conflicts_with_its_repetition`, `concurrent_equal_payments_of_one_directory_all_pay`,
  `pending_clear_transfer_refuses_its_repetition_under_the_same_anchor`.
- Cost: wallet schema 11, and two more database commits for such a payment; speed was not measured.
  Two deliberate equal payments at once on two copies need a repetition. A copy on 0.2.0 still draws random ids.
