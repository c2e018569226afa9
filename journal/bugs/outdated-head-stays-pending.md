# A device with an outdated head could not pay while fewer than 4 operators ran

Found by a model that read the follower of a payment.

**Cause.** The nodes refused the payment as a conflict, and only a sync by queries could show the device its new head.

**Fix.** Rule HEAD-9: after a reported conflict, a failed sync falls back to a scan through one gateway. An expiry does not, because an outage expires the payments
of all wallets at once.

**Test.** `device_with_an_outdated_head_pays_while_only_3_operators_run`.

**Cost.** At most one scan of 128 MiB for each such transaction and process.
