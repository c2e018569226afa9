# `collect-fees` failed for good after a treasury had spent shielded fees

- **Found by** a model that tested the operator's tools. A collection had shielded the fees and could not send them, and the treasurer then used `send --all`.
- **Cause.** Every run first sends what the history shows as shielded and unsent, and did not limit that to the private balance.
- **Fix.** It does, as it already did for the clear account. The spent fees stay in `remaining`.
- **Test.** `check_spent_fees` in `reserve_guide_works_and_one_officer_cannot_move_the_reserve`.
