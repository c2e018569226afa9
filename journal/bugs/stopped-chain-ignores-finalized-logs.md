# A stopped chain did not execute the finalized blocks in its logs

**Found by** seed 20095 of `shardnote-bench simulate`, one of 256.

**How it showed.** A shard lost 6 logs after damage to 9 histories and a power loss. Nine nodes stayed at height 21, and the tenth at 22 with a
damaged state. That node was the seventh signer, so no recovery record was ever signed. The checker reported block 22 as missing. No block was
lost: 3 logs held the blocks up to 24.

**Cause.** Only consensus executed the logged blocks, and it does not start with fewer than 7 intact logs. A node never installs a snapshot below
its head, and no peer reached that head.

**Fix.** A node that has no start bound executes the blocks whose finalization is in its log, and serves them like any others (rule LOG-5).
The simulation's choice of signers is unchanged.

**Tests.** `a_signer_with_a_damaged_state_gets_one_from_the_finalized_blocks_in_other_logs` failed with `TooFewNodes`.
`a_shard_recovers_after_damage_to_its_logs_histories_and_states` runs the seed.

**Limit.** If no log has a finalization at or above the head of the damaged node, that node still cannot sign, and counts among the 3 that may be down.

**Cost.** A node reads its log's journal at each retry while it waits for witnesses and has an unfinalized block.
