# `reserve sign` succeeds although its order was not saved

A model found it on real processes. The command ended with 0 and "closed or replaced" whenever the drive showed any other request.

**Cause.** The officer's loop had one exit for both cases. The treasurer also marked its own order as closed when the ledger had saved another transfer with that number.

**Fix.** The treasurer closes the request with the terms that the ledger has saved. `sign` succeeds only if those are the terms that it has approved.

**Test.** `check_replaced_order` in `reserve_guide_works_and_one_officer_cannot_move_the_reserve`, which failed before.

**Cost.** An officer whose drive skips from its saved order straight to the next one gets an error that points to `reserve status`.
