# Each snapshot read every manifest once for each chain

A model's review of 0.4.0 counted 63 million reads a day after one month. `verify` also read each manifest once for each chain, and a restore
three times.

**Cause.** The list of a chain's increments was always built back to the genesis, and each read of blocks decoded its manifest again.

**Fix.** One index for all chains, which reads back only to the snapshot from which the execution starts, and keeps the offsets. `verify` checks the older
increments in one pass for all chains.

**Test.** `an_execution_without_history_reads_no_increment_before_its_snapshot`.

**Cost.** None. A restore and `verify` still read each increment once, because they copy or check the whole history. One run on a busy
machine, with 5 idle chains and the files in memory, gave these times. A month's 864,000 increments were not measured.

That part cannot be removed while a restored node has the whole history, from which light wallets sync and wallets are restored: a restore must write every
block, so it must read every block. `verify` promises to have read every file. Both execute only the blocks since the last snapshot. A node that voted
first and loaded the old blocks from the backup afterwards would shorten the outage but not the work. That was not built.

| Increments | Snapshots of all chains, 100 increments after the last | Check of all files | Restore of one shard |
|---|---|---|---|
| 1,000 | 0.44 s | 1.8 s | 0.41 s |
| 10,000 | 0.15 s | 11.6 s | 3.2 s |
