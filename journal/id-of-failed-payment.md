# A later payment took the id of a failed one

- Found by: a model that tested [the derived ids](pending-payment-other-copy.md), which caused it.
- Symptom: a `send` without `--id` failed, and an equal one for another purchase got its id. Repeating the first then paid nothing.
- Cause: an id without a saved payment counted as free.
- Fix: rule LOCK-9. A directory never assigns an id that it has shown.
- Test: `equal_payment_does_not_take_the_id_of_a_failed_one`.
- Cost: one row for each such id. The ledger does not show a failure, so another copy still takes that id: its equal payment counts as
  the repetition of the failed one, and does not conflict with the first directory's next one.
  `pending_payment_after_an_equal_failure_conflicts_with_its_repetition` is expected to fail.
