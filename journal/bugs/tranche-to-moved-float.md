# `reserve issue` paid a tranche to a float that had moved

- **Found by** a model that tested the operator's tools. The tranche was saved to an account that a thief of the old mnemonic can spend, and the command then
  failed with "repeat the command".
- **Cause.** `issue` read the float's clear address without the check of MOVE-3, and synced the float only after the transfer.
- **Fix.** It syncs the float and checks it before the order, and again before each submission, because the officers can take hours.
  A second model showed that the first check missed a move that lacks its fee, as after a theft. It is now the check of a payment.
- **Test.** `check_moved_float` in `reserve_guide_works_and_one_officer_cannot_move_the_reserve`.
- **Cost.** A sync of the float for each submission.
