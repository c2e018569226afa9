# A move omitted an id that another copy paid with the last note

- **Finder.** A model that tested 0.4.0.
- **Symptom.** The move reported success, and the successor paid that id again.
- **Cause.** After losing its last note to the other copy, the move left its loop without another hand-over.
- **Fix.** The loop ends only after a hand-over whose snapshot has no balance to forward, or after its last round.
- **Test.** `move_hands_over_the_id_of_a_payment_that_wins_its_only_note`.
- **Cost.** None.
