# A node voted before its state was checked

- **Found by** a model that reviewed the node's safety, by reading.
- **Symptom.** A node that had lost a nullifier without a broken batch link voted until a background scrub ended. If a false entry kept the count, it voted for good. Seven such nodes accept a double spend.
- **Cause.** A start only counted the entries, on at most 6% of a core, because hashing them is slow.
- **Fix.** Every start hashes the whole state before the node votes, through the path that a state in doubt already took. The scrub is gone. Two starts skip the hash: that of a new node at block 0, and the restart within a process after a clock step, which can hit all 10 nodes at once and involves no disk.
- **Test.** `a_quorum_with_a_lost_nullifier_votes_only_after_its_repair`, second row.
- **Cost.** Availability. A shard node's start takes time in proportion to its state, and a shard whose nodes all restart is down for that long. Zones and the root have small states.
