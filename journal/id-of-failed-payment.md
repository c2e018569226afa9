# A later payment took the id of a failed one

- Found by: a model that tested [the derived ids](pending-payment-other-copy.md), which caused it.
- Symptom: a `send` without `--id` failed, and an equal one for another purchase got its id. Repeating the first then paid nothing.
- Cause: an id without a saved payment counted as free.
- Fix: rule LOCK-9. A directory never assigns an id that it has shown.
- Test: `equal_payment_does_not_take_the_id_of_a_failed_one`.
- Cost: one row for each such id, and [a further lock](pending-payment-after-a-failure.md) in the next equal payment.

**What has no fix.** Another copy still takes the failed payment's id, so repeating that id then pays nothing. Copies share only the
ledger, which is the same whether the first payment is pending, has failed, or never existed. If it is pending, the other copy's equal
command is its repetition, and must count as paying its id: otherwise the first copy reports `failed`, and its user pays again. So it
counts as that in all three cases. A refusal would refuse every payment without an id.
`equal_payment_of_another_copy_does_not_take_the_id_of_a_failed_one` is expected to fail. Nothing is paid twice.
