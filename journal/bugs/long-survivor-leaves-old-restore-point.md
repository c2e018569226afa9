# A survivor with thousands of later blocks did not advance the restore point

- **Found by** a model that read the code.
- **Cause.** The recorder keeps 4,096 candidates of each chain, and dropped the oldest. If the newest ones cited lost blocks, the usable ones were gone.
- **Fix.** It keeps the oldest and the newest half. `backup --from` then reads the stored blocks again until no restore point advances.
- **Test.** `a_survivor_with_thousands_of_blocks_keeps_all_that_cite_no_lost_one`.
- **Cost.** `backup --from` reads the blocks after the restore points once more, and again for each 2,048 by which they advance.
