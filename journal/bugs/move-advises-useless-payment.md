# `move` advised a payment that could not help

- **Found by** a model that tested the fixes of moves.
- **Symptom:** after a thief had taken the fee that the successor supplies only once, the error could still advise paying the new wallet.
- **Cause:** the text did not depend on that payment.
- **Fix:** the report tells whether the supplied fee is spent, and the error then names only the old wallet.
- **Test:** `successor_supplies_the_fee_of_a_move_once` checks the report. No test checks the text.
- **Cost:** none.
