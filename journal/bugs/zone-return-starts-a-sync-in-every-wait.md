# A zone's return started a sync in every wait of its shards

Found in a [full-size run](../member-path-at-the-peak.md) with 2,500 member payments/s, in which one of 8 zones was down for 30 s. 1,139 waits that were due
around its return missed a settled payment, and 998 syncs of all shards timed out in the following 30 s.

**Cause.** The zone's shards minted nothing for longer than record tables were kept. At their next mint, 9,400 streams were refused as expired, and each
wallet then ran a complete sync. Table queries rose from 7,000 to 46,000 in 5 s, and then [old windows](old-windows-stop-all-syncs.md) stopped them.
A shard that had stopped within a tick caused a sync even before its mint.

**Fix.** Rule RECORD-7: a table's retention [starts when the last shard has minted it](../record-backfill.md). A wallet no longer counts the end of a running
stream as a refusal, and a stream can catch up with more tables than one update holds.

**Test.** `mint_after_a_long_stall_starts_no_sync` and `tables_stay_until_a_stalled_shard_has_minted_them_or_they_exceed_the_limit`.
With real processes, 2 shards and 10 member payments/s, a zone's pause of 60 s caused 1,157 table queries before the fix, and 245 with it, in one run each.

**Cost.** While a shard is stalled at the peak, each serving process grows by 14 MB/s, up to its limit of 1,536 MiB.

Another 505 waits, which were due when the zone stopped, also counted as missed. The root accepts a payment for a shard until that is `refund_timeout` behind, and
payers send such payments for about 4 s. That predicts 500 of them, from 125 cross-shard payments/s to the zone. Their payees could not spend them before the zone
returned, which was after their waits had ended. The generator now reports such waits as `unminted`. All 26 missed waits of two local runs with the fix were of that kind.
