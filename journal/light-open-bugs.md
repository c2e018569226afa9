# Open bugs of light wallets that need a faulty party

Models that reviewed the wallet found them by reading. Each test requires the failure. No fix was built.

| Bug | Test | Options considered |
|---|---|---|
| A payment that skips a tag counter is invisible until `recover` | `sync_finds_payment_that_skips_a_counter` | No fix is possible: a sync makes a bounded number of lookups, so a payer that ignores rule TAG-2 can always choose a tag outside them, and only a scan finds that. Looking one counter ahead would need 160 lookups in a first query of 128 |
| The device that recovers such a payment counts it for no request | `recovering_device_lists_late_hit_as_a_payment` | Replacing the `recovered` entry reported the money twice in the feed. Counting untagged notes by their address would let a payer test whether two requests are of one wallet (rule TAG-5) |
| Each day to which a shard dates a batch adds a query to every sync | `misdated_batches_add_no_query` | Skipping those tables would hide the heads and payments of an honest shard with a wrong clock. One table for all such days would still need 81 lookups for each day |

Cost: none, because nothing changed.
