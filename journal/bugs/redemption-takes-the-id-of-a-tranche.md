# A redemption can take the id of a later tranche

A model found it on real processes. After `reserve redeem --id issue-ACCOUNT-4`, tranche 4 reached the float's clear account and could never be shielded by `issue`.

**Cause.** That form was missing from the ids that a user may not choose, and `redeem` did not check its id at all.

**Fix.** The form is internal for every command, and `redeem` chooses its id like `send`. An existing payment with such an id still repeats.

**Test.** `check_reserved_ids` in `reserve_guide_works_and_one_officer_cannot_move_the_reserve`, which failed before.
