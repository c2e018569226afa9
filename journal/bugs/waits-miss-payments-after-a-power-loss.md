# Waits miss payments after a power loss of all servers

Found in a [full-size run](../member-path-at-the-peak.md) with 2,500 member payments/s. All nodes and operators lost power in seconds 43 to 50, and were
started in seconds 56 to 59. 22,705 waits ended unpaid although their payer had `settled`. 4,474 of them were due after second 60, and the last at second 80.
Syncs were still timing out when the run ended at second 85. No saved payment was lost.

**Cause.** Not established, because the power loss also ended the samplers. A serving process keeps record tables only in memory, so after a restart every open
wait needs a complete sync. That is 75,000 syncs at once, where the operators otherwise get 58 a second.

**Open,** without a test. Record tables that can be built again from the archive would remove that fallback, and that of
[a zone's return](zone-return-starts-a-sync-in-every-wait.md).
