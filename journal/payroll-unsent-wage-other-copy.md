# Another copy repeated an unsent wage that `send` had paid

Found by a model that reviewed the payroll fixes. A run was interrupted, the clerk paid one worker with `send`, and another copy
repeated the payroll.

**Cause.** Only the directory of the run knew the height after which a payment could have replaced a wage.

**Fix.** Another copy uses the height of the payroll's opening, or of its first payout. A run that saved nothing stays unknown to other
copies.

**Test.** `later_payment_to_the_worker_stops_an_interrupted_payroll_in_another_copy`.

**Cost.** One more decryption for each of the wallet's own sweeps; not measured.
