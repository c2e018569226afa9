# A device refused an id that a later move had released

- **Finder.** A model that tested the first fix of moves.
- **Symptom.** `send` advised repeating the move, until another command synced.
- **Cause.** The refusal came from stored rows, before any sync.
- **Fix.** A refusal that a later record can end is checked again after a sync.
- **Test.** `move_ends_while_a_payment_is_in_transit_and_a_later_one_decides_its_id`.
- **Cost.** One sync before such a refusal.
