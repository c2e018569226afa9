# A paid successor stayed in `move_incomplete` after another move

- **Finder.** A model that read the code of 0.4.0.
- **Symptom.** If another move excluded a successor that already had money, no call could complete its ids.
- **Cause.** The check of MOVE-2 preceded the hand-over.
- **Fix.** A successor that a move has paid gets and saves the ids before the refusal. It gets no more money.
- **Test.** `successor_that_has_money_gets_its_ids_although_another_move_excludes_it`.
- **Cost.** None.
