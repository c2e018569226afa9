# A chain did not resume when only 2 nodes had the record's block

Simulation seed 6181 found it. All nodes of a shard lost power just after `recovery apply` had given them the record's block, and 2 had synced it.
The other signers waited for that block for ever, and each repeated `apply` ended with `NotResumed`.

**Cause.** A node that catches up aims at a height that 4 peers have, if that is within 8 blocks of the highest, and leaves the rest to consensus.
A signer runs no consensus until it has the record's block. `apply` saw that the record was applied, and sent the block to nobody. The damaged
histories of that seed played no part.

**Fix.** A signer that knows of the record takes the next blocks from any peer that is ahead. So does a node whose log shows that its store has lost
blocks, which waited in the same way.

**Test.** `a_shard_resumes_after_an_interrupted_recovery`. The second case has none.

**Cost.** A peer that withholds such a block delays each attempt of these nodes by one request timeout.
