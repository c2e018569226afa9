# The root could resume below a block that a shard had minted

- **Found by** a model that reviewed the fix of the resume, by reading.
- **Symptom.** With all logs of the root lost and no gateway that had its last blocks, the root resumed from an old backup, although a shard had minted a later seal.
- **Cause.** A resume asked the gateways and the parent chain. The root has no parent, and its blocks are cited by the chains below it.
- **Fix.** A resuming root node asks every zone. A zone node answers with the newest root block that it or its shards have received or cited, once 7 nodes of each shard have answered it. No chain cites a zone's blocks but the root, so zones and shards need no more evidence.
- **Test.** `the_root_does_not_resume_below_a_block_that_a_shard_has_minted`.
- **Cost.** A resume of the root with fewer than 4 voters needs 7 running nodes of every other chain. They prove only the height: the blocks must still come from a gateway or a backup.
- **Regression.** A model that tested the fix found that a zone with slow disks waited for a stopped shard node longer than the root waited for the zone. After 7 answers a node now waits only half an epoch. No test of the project shows this.
