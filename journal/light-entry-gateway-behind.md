# Checks stayed on an entry gateway that was behind

Found by a model that tested light wallets. With the entry gateway cut off from the nodes, `request --wait` and `serve` missed
payments that the other 4 gateways had.

**Cause.** Only a sync compared its checkpoint with the heights that the peers attest.

**Fix.** Every manifest does (rule LIGHT-5).

**Test.** `checks_leave_entry_gateway_that_is_behind`.

**Cost.** A check fetches a second checkpoint if a peer is ahead of the entry gateway. Not measured.
