# A snapshot after a power loss dropped saved blocks and halted a shard

- **Found by** seed 5 of the simulation, once a change to the blocking of peers had altered its schedule. 5 nodes lost power, had damaged
  states and installed a snapshot at height 26. The others then lost power too and restarted at height 15. No node served block 16.
- **Cause.** The power loss had taken the unsynced blocks from the history. The log still held them, but before the node voted it raised
  the log's floor to the snapshot, which dropped them. The log refilled the history only at a start.
- **Fix.** Before it raises the floor to vote, a node copies the ancestors of its head from the log to the history.
- **Test.** Seed 5 of `first_seeds_keep_every_promise_under_every_kind_of_fault` failed without the fix. That depends on the schedule,
  and no dedicated test exists.
- **Cost.** A node decodes the blocks of its log each time that it starts to vote.
- **Limit.** Logged blocks that do not link to the snapshot's block, because the log lacks one between them, were still dropped; see
  [skipped-blocks.md](skipped-blocks.md).
