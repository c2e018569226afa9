# Each snapshot read every manifest once for each chain

A model's review of 0.4.0 counted 63 million reads a day after one month. `verify` also read each manifest once for each chain, and a restore
three times.

**Cause.** The list of a chain's increments was always built back to the genesis, and each read of blocks decoded its manifest again.

**Fix.** One index for all chains, which reads back only to the snapshot from which the execution starts, and keeps the offsets. `verify` checks the older
increments in one pass for all chains.

**Test.** `an_execution_without_history_reads_no_increment_before_its_snapshot`.

**Cost.** None. A restore and `verify` still read each increment once, because they copy or check the whole history.
