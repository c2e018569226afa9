# Open bugs of light wallets that need a faulty party

Models that reviewed the wallet found both by reading. Each test requires the failure. No fix was built.

| Bug | Test | Options considered |
|---|---|---|
| A payment that skips a tag counter is invisible until `recover`. If the skipped counter is paid later, its `recovered` entry is replaced by the payment, so a feed reports the money twice | `sync_finds_payment_that_skips_a_counter`, for the first part | Looking further ahead only moves the limit, and a payer can omit the tag, which only a scan finds. Keeping the `recovered` entry would make a device differ from a restore |
| Each day to which a shard dates a batch adds a query to every sync | `misdated_batches_add_no_query` | Skipping those tables would hide the heads and payments of an honest shard with a wrong clock. One table for all such days would still need 81 lookups for each day |
