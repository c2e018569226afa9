# Another copy repeated a killed payment without an id

- Found by: the model that fixed the repetition in one directory.
- Symptom: a killed command without `--id` paid again on another copy or after a restore.
- Cause: only the paying directory recorded that the result had not been shown.
- Fix: each directory records the results that it has shown. It refuses a command without `--id` if the newest equal payment is under
  24 hours old, has a generated id, and is not among them. The check repeats after a conflict.
- Not covered: a killed private payment that is still pending while the repetition spends other notes. A common lock would give every
  payment without an id the shape of a sweep. Equal clear transfers under one anchor remain two transfers (rule LOCK-8).
- Test: `killed_payment_without_id_is_refused_on_another_copy`, `payment_with_a_chosen_id_or_of_an_earlier_day_refuses_no_equal_one`.
- Cost: the ledger does not show whether a command was killed, so a deliberate equal payment on another copy is refused too, until it has
  an `--id` or the first result is shown. The check follows the proof. One row for each payment with a generated id.
