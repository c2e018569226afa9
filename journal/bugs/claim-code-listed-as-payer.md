# `move` listed a reclaimed code as a payer

Found by a model that tested 0.4.0. The code was among the payers who need a new address.

**Cause.** A reclamation pays a reusable address of the issuer.

**Fix.** The list omits the payments that the scan has recorded as reclamations.

**Test.** `successor_does_not_call_the_rows_and_wages_of_its_predecessor_new`.

**Cost.** None.
