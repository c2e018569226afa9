# The way back to 0.1.0 halted a chain

- **Found by** a model that tested the operator's procedures. It started 4 nodes of a committee with 0.2.0, restored the copied data
  directories and started 0.1.0. Those nodes had lost their votes. With the vote marks restored too, the second upgrade lost them.
- **Cause.** The first start deleted `<key_file>.votes`, which is outside the copy. It also left a log, and the second upgrade marked that
  log as lost although the newer journal was intact.
- **Fix.** The mark is deleted at the node's first write to the log, which precedes its first vote and needs 6 answering peers. A
  migration replaces an existing log with an intact journal that has all of its votes.
- **Test.** `migrates_the_votes_and_blocks_of_each_release` in `crates/node/src/migration.rs`. It had required the early deletion.
- **Cost.** None. There is still no way back once 7 nodes of a committee have run the new release together: 0.1.0 lacks their new votes.
