# A disclosure of 0.01 verified for an invoice of 12.50

Found by a model that read the wallet. `verify-disclosure --to INVOICE` exited with 0 for a payment of any amount.

**Cause.** Only the address of the request was compared.

**Fix.** A payment of less than the requested amount fails.

**Test.** `a_disclosure_of_less_than_the_requested_amount_is_refused`.

**Cost.** A partial payment verifies only against the address, not the request.
