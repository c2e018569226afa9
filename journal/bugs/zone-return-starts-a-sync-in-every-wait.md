# A zone's return starts a sync in every wait of its shards

Found in a [full-size run](../member-path-at-the-peak.md) with 2,500 member payments/s, in which one of 8 zones was down for 30 s. 1,139 waits that were due
around its return missed a settled payment, and 998 syncs of all shards timed out in the following 30 s.

**Cause.** This is inferred from the counters. The zone's shards minted nothing for longer than record tables are kept. At their next mint, 9,400 streams
were refused as expired, and by RECORD-7 each wallet then ran a complete sync. Table queries rose from 7,000 to 46,000 in 5 s, and then
[old windows](old-windows-stop-all-syncs.md) stopped them. That last part has been fixed since, but the run was not repeated.

**Open,** without a test. The wait needs only the leaves that the root sealed during the stall, for its own lookup keys.

Another 505 waits, which were due when the zone stopped, also count as missed. They may be cross-shard payments that their payer saw as settled, and that
the payee's shard could not mint before the wait ended. We did not examine them.
