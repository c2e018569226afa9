# A start does not read the state

## Problem

Every start hashed the whole state before the node voted. That took 66 s for one year of a shard, 31 million nullifiers, and would take
11 minutes for ten. A shard whose nodes all restarted was down for as long.

## Options

| Option | Finding |
|---|---|
| Vote while the hash runs | The design before the hash. A node with a lost nullifier voted until the scrub ended |
| A multiset hash for each file | Not built. It would also check compactions, but accounts shadow each other across files, and each compaction would hash its output again |
| The store keeps its own multiset hash | Not built. It needs the old value of each write, and proves no more than a label |
| Verify the checksum of every file at each start | 11.5 GB of reads for ten years |
| **A label, a list of verified files, and a scrub** | **Chosen** (rule STATE-1) |

The label replaces the flag that marked a store as unverified. A lost flag meant "trusted", and a lost label means "hash it".

fjall checks each block that it reads, but never a whole file, so it accepted a valid file of another store under the same name. The
hash had covered that. The store now compares each file with its manifest's checksum once, and again if its inode or change time differs.

## What is weaker

Damage that keeps every checksum valid, such as a bit that flips in memory during a compaction, was found at the next start. Now the
node votes until the scrub finds it, within 34 hours of a start for ten years of state. A node that never restarted was never checked
before, and is now checked weekly. A block that the device has damaged is also found later, but no vote can depend on it.

A start still loads all filters and indexes, 2.1 bytes for each nullifier, because lookups need them in memory.
