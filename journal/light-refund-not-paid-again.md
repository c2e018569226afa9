# A light wallet did not pay a refunded id again

Found by a model that tested light wallets. After `send --id rent --wait saved` was refunded, the same command reported `refunded`
without a new attempt.

**Cause.** The plan skipped the part, which was `saved` on this device. Only the wait after it found the refund.

**Fix.** Before a light wallet plans a repeated id, it syncs if one of its transactions is pending or undecided. That condition is the
same for every destination, unlike the status `saved`.

**Test.** `repeated_id_pays_again_after_a_refund_that_the_device_has_not_seen`.

**Cost.** One sync for such a repetition. Not measured.
