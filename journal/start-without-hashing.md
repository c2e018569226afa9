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

## A label that was not bound to the contents

The first version kept a label if fjall's sequence numbers showed no hole. These restart in each new store and say nothing about
contents, so the state files of another store or of a diverged copy passed. A tester did that on all 10 nodes, and one note was paid twice.

| Option | Finding |
|---|---|
| A random id of the store in each table | Passes a diverged copy |
| The label in the state table too | Passes old files, because the journal restores the newest entry |
| A chain of random ids under one key, checked against the journal | fjall flushes the replayed journal during the open. After a crash the hole is inside the files, and invisible |
| **Each batch inserts a random key and deletes the previous one** | **Chosen.** A hole or a foreign batch leaves a second key for good, and the check reads no journal |

A chain starts in a file that no journal can restore, so an empty table fails too. The deletions are weak tombstones, which a flush or the
next compaction drops with their values; ordinary ones would stay until the bottom level, and each start would scan them. `store/tests/mixed_files.rs` mixes the
files of old, foreign and diverged copies. A new node also labeled a state table that it had not written; now only a load test's does.

## What is weaker

Damage that keeps every checksum valid, such as a bit that flips in memory during a compaction, was found at the next start. Now the
node votes until the scrub finds it, within 34 hours of a start for ten years of state. A node that never restarted was never checked
before, and is now checked weekly. A block that the device has damaged is also found later, but no vote can depend on it.

A start still loads all filters and indexes, 2.1 bytes for each nullifier, because lookups need them in memory.

## Measurement

Seven nodes of one shard ran, so the chain needed the restarted node's vote. That node was killed and started on one core, twice with
a warm page cache and twice with its files evicted. The build had optimization level 2, and there were no transactions.

| Nullifiers | State trusted, warm (s) | Evicted | Next final block, warm (s) | Evicted |
|---|---|---|---|---|
| 1 million | 0.08, 0.05 | 0.08, 0.07 | 2.5, 2.9 | 2.8, 2.5 |
| 31 million | 0.29, 0.10 | 0.14, 0.15 | 4.1, 3.4 | 3.2, 3.4 |
| 156 million | 0.33, 0.33 | 0.70, 0.84 | 2.8, 3.5 | 4.3, 4.2 |
| 312 million, derived | 0.7 | 1.6 | 3.8 | 5.1 |

The time still depends on the size, by 2 to 5 ms for a million nullifiers instead of 2 s. Of the time to the next block, 2 s are the wait
of rule START-1 for the 3 nodes that are down. The store's journal was nearly empty; a full one of 64 MiB was not measured.

## Details as of release 0.4.0

The store is an LSM tree on fjall. Each nullifier takes 38 bytes of disk and 2.1 bytes of memory, because all filters and indexes
of the state stay in memory.

A start does not read the state. These checks keep a node from voting on a damaged one (rule STATE-1):

| Check | When | Finds |
|---|---|---|
| The *label*, a digest of the head that is written with each block | Each start | A table or a journal that is lost, old, or from another store or a diverged copy, and any write by another program. The node then hashes all entries before it votes |
| The checksum of each file of the state | Once for a new file, and at a start if the file's inode, size or change time differs from the list `verified_files` | A modified, replaced or restored file |
| The checksum of each block, filter and index | Each read | Damage by the device |
| The *scrub*, a hash of all entries at 2,560 entries/s | After each start, and then weekly, while the node votes | Damage under valid checksums, such as a flipped bit in memory during a compaction |

The first start after an upgrade from 0.3.0 hashes the whole state, and the first after a copy of the data directory reads all of its files.

The thread `store:compact` merges the state's files of 16 MiB into the next level. It logs `compacted the state` with the rewritten
files of each level; the last is the bottom. It works for 0.5 ms and then pauses for 8 ms, which is 6% of a core. While no core is idle the
pauses grow, until it has 2%. Compaction shortens its pauses when it falls behind the writes. A store that 0.1.0 created keeps its smaller filters, and part of its
compactions run without pauses; a rejoin with an empty `data_directory` replaces it.

After each sync the store appends a marker to its journal, which holds the secret of the file `sync_token`. A start truncates the
journal at an invalid batch only if an unwritten sector explains it, and neither a later marker nor a flushed file shows that it was
synced. The journal of a corrupt store stays unchanged, so every start gives the same verdict.

| Damage | Effect |
|---|---|
| A power loss tears a batch that was not yet synced | The next start drops that batch and the later ones, and logs `truncating the journal at a torn batch` |
| A damaged filter, index, manifest or synced batch, or a missing file of the state | The start finds the store corrupt |
| A damaged data block | The read that needs it fails, or the scrub does. A lookup never reports its keys as absent |
| Files of different times or stores, or a deleted journal | Each block replaces a hidden random key in the state table, so a lost or foreign block leaves a key that the label does not name. The state's hash then shows whether entries are wrong |
| A damaged synced batch with no marker left after it | The store starts at an earlier height, and the node catches up |

No marker is left if the damage extends to the end of the journal, and a power loss can drop the marker of the newest synced batch.
A store that 0.1.0 wrote last has neither markers nor a token. At its first start a batch that fails its checksum is always corrupt,
but a zeroed start of a batch counts as torn.
