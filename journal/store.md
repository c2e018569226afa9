# The store

## Problem

A shard node checks and inserts about 630 nullifiers/s at peak, in a set that grows by 31 million a year and is never pruned.
Ten years are 312 million keys, on a node with 4 GiB. Nearly every lookup is for an absent, uniformly random key, so no cache
helps. A block's nullifiers, accounts and the block itself must be written atomically. A gateway uses the same store for about
36 MB/s of blocks.

## Engines

Each engine ran on one core of an AMD EPYC virtual machine with ext4, starting from 100 million random 32-byte keys. A batch is
500 lookups and one synced commit of 500 keys. "Cold" evicts the page cache before every batch. Every figure is one run on a
shared machine, so differences under 2x mean little.

| | fjall 3.1.14 | RocksDB 11.8 | LMDB | redb 5.0 |
|---|---|---|---|---|
| Absent lookups/s, warm | 1,237k | 905k | 386k | 136k |
| Absent lookups/s, cold | 261k | 279k | 1.9k | 2.0k |
| Check and insert, keys/s, warm | 83k | 86k | 8.2k | 7.1k |
| Check and insert, keys/s, cold | 50k | 78k | 2.5k | 1.8k |
| Batch p50 / p99 / max, warm, ms | 4.6 / 17 / 408 | 4.1 / 37 / 384 | 60 / 82 / 85 | 69 / 91 / 100 |
| Peak RSS, MiB | 504 | 359 | 4,302, mostly file-backed | 71 |
| Reopen after SIGKILL, s | 1.0 | 2.1 | < 0.001 | 24.8 |
| PSS of 730 idle processes, MiB | 282 | 5,775 | 172 | 211 |
| Clean build, CPU seconds | 60 | 1,941 | 22 | 33 |

At 312 million keys fjall did 122k keys/s warm and 63k cold in 800 MiB, and RocksDB 137k and 79k in 618 MiB. No run reached a
compaction into the bulk-loaded bottom level, so these are upper bounds on the long-term rate.

The B-trees pay one disk read for each absent key once the set outgrows memory: 200 to 280 ms for a batch. The LSM engines answer
from their filters. They tie on speed, so the choice fell to fjall, which builds with Cargo alone and keeps a 730-process devnet
small. RocksDB needs libclang and half an hour of CPU. fjall is younger and had several durability fixes in 2026, so it sits
behind a small trait, with RocksDB as the fallback. The same trait gives the simulator its in-memory store.

## Configuration

**Pinned filters for the state.** After a sorted ingestion of 100 million keys, fjall's defaults gave 4,700 absent lookups/s,
and pinned, unpartitioned filters and indexes gave 1,237,000. The probable cause is that ingestion writes unpartitioned filters,
which the defaults read again for every lookup.

**Key-value separation for blocks.** 1.5 GB of 40 KB values, interleaved over 73 key prefixes as on a gateway, written as fast
as possible. Three runs each; the last two rows ran alternately. The load average was about 50.

| | MB/s | Bytes written per byte | Slowest write, ms | Peak RSS, MiB |
|---|---|---|---|---|
| Separated, fjall rotates memtables | 182, 196, 458 | 1.1 | 49, 62, 38 | 1,323, 1,388, 1,392 |
| Inline, the writer rotates | 70, 69, 74 | 6.2, 5.9, 5.8 | 2,747, 2,554, 2,203 | 90, 90, 94 |
| Separated, the writer rotates (chosen) | 146, 181, 228 | 2.0 | 301, 200, 200 | 93, 89, 90 |

## Faults found in fjall

**The flush worker deadlocks.** The first comparison showed no gain from separation: 514 to 870 MB/s either way, with 1.0 to 1.3
bytes written per byte. That was too good, because the journal and one flush already make 2. Almost nothing had been flushed.
For every write to a full memtable, fjall puts a rotation request on its worker's queue of 1,000. A worker that handles one then
puts a flush request on the same queue with a blocking send. With a single worker and a queue that filled during the previous
flush, it waits for itself. Writes still succeed, since backpressure counts only sealed memtables, and memory grows with each one
(first row above). The engine comparison missed this, probably because its large synced batches never made 1,000 writes during
one flush. The store now disables fjall's size trigger and rotates in the writing thread, which also makes the backpressure
work. That uses two items that fjall hides from its documentation, so `memtables_stay_bounded_when_writes_outpace_flushes`
guards upgrades; it fails without the change. More workers were not tried: each runs the same blocking send.

**A cleared table loses later ingestion.** The trait first had `clear_table`, to install a snapshot. A test of clear, ingest and
reopen lost the ingested keys: recovery replays a journaled clear unconditionally, and ingestion bypasses the journal. The method
is gone. Ingestion over existing keys survives a reopen, and a test covers it.

Three smaller mismatches came from reading the source. All operations of a batch share one sequence number, so `WriteBatch`
keeps one per key. An empty batch is not synced, so the store syncs it. A plain read can see half of a batch, so every read takes
a snapshot.

## Background work and lookups

This section is taken from the commits 9cb3a7d and 51ec840. They record no figure for any change by itself, and none was measured
later.

With 312 million nullifiers a shard's p99 was 17 to 22% above an empty store's, against a target of 10% (`scale.md`).

| Commit | Finding | Change |
|---|---|---|
| 9cb3a7d | Bursts of compaction and of the scrub delayed consensus on one core | Both run on the store's own threads, in slices of 0.5 ms with pauses of 8 ms |
| 9cb3a7d | fjall's worker flushes nothing while it compacts, so it cannot be slowed | It gets thresholds that the store's thread never lets it reach |
| 9cb3a7d | fjall blocks reads while it finishes a compaction's last file | Files have 16 MiB, not 64 |
| 9cb3a7d | The scrub's snapshot kept every later memtable in memory | The scrub holds none |
| 9cb3a7d | fjall's ingestion pins no filter until the next open | Ingestion takes the path of a flush |
| 9cb3a7d | No benchmark reached the bottom level | An aged load leaves the level above it 25% over its threshold |
| 51ec840 | A node looks up each nullifier at least twice, which took 5 to 9% more of a core at 312 million keys than in an empty store | A cache of 16,384 absent keys |
| 51ec840 | The scrub competed for a busy core | Its pauses grow until it has 0.2% |
| 51ec840 | fjall logged an abandoned compaction as an error | A closing store finishes it |

A lower thread priority was rejected: the thread could be preempted while it holds fjall's version lock, which every read needs.

## Torn and damaged journals

fjall refused a journal with a hole inside an unsynced value, and accepted a damaged manifest or a damaged synced batch. 9cb3a7d
therefore checked the files before the open, and truncated the journal at an invalid batch with a sector of zeros. That had three
faults, each reproduced by a test in `crates/store/tests/damage.rs`:

- **Zeros prove nothing.** The state of a zone or the root holds an all-zero LtHash. One flipped bit in such a batch dropped it and
  every later synced batch. The tests had missed this because their values were all sevens.
- **The verdict came after the truncation.** The comparison with the flushed files needed the open database, so the first open
  failed and the second succeeded without the entries. The trees are now opened alone, before any change.
- **The rule was too strict as well.** A sector whose last write is lost keeps its old prefix. A sweep over every byte offset found
  such a power loss reported as corruption. Any sector that ends in a zero now counts as a possible hole, if the store has markers.

| Proof of a sync | Outcome |
|---|---|
| A later valid batch | Wrong: a disk may keep a later unsynced sector and lose an earlier one |
| The synced offset in a separate file | Not built. It needs a second sync for each batch, or is stale after a power loss |
| A constant marker after each sync | A client could put it in a ciphertext, and turn a power loss into corruption on a whole committee. A test fails with it |
| A marker with a secret of the store | Chosen: 600 bytes of journal for each sync, and no second sync of a batch |

512 of those bytes are padding, so that one damaged sector cannot destroy both the end of a batch and its marker. A gateway never
syncs its blocks, so the store also syncs and writes a marker before it seals a memtable or ingests. Damage that extends to the
end of the journal still looks like a power loss.

On an empty store, in alternating runs of 15 s on one core at a load average of 60, the store did 36,344, 39,259 and 34,398 keys/s
without markers, and 40,488, 36,153 and 34,369 with them. The noise hides any cost.

## One store at 1 billion nullifiers

`taskset -c 29 shardnote-bench store --nullifiers N --seconds 360` at 792cca8, on an AMD EPYC virtual machine with 32 cores and
125 GiB, so memory did not limit the page cache. A batch is 256 lookups and one synced commit. Each column is one run. Builds and
tests shared the disk and the core, and their load varied, so the columns do not isolate the effect of the size.

| | Empty | 312 million | 1 billion |
|---|---|---|---|
| Keys/s | 43,922 | 32,232 | 20,711 |
| Batch p50 / p99 / max, ms | 4.9 / 16.4 / 383 | 6.9 / 24.0 / 437 | 9.8 / 53.2 / 1,968 |
| Peak RSS, MiB | 233 | 866 | 2,252 |
| Compactions, and those into the bottom level | 31, 21 | 24, 2 | 15, 2 |
| Loaded files of the bottom level that were rewritten | | 4 | 2 |
| Files in the second populated level below level 0, before and after | | 20, 42 | 20, 33 |
| Time to load, s | | 217 | 597 |
| Load average: least, mean, most | 15, 24, 48 | 2, 10, 24 | 23, 36, 64 |

The rates of the large stores are not sustainable ones. Their compactions into the bottom level ended in the first 50 s. After
that the upper levels always had the higher score, and they grew. The smallest rate is 33 times a shard's peak of 630 keys/s.

The pacer compares the runnable threads of the whole machine with the cores that the process may use. Under `taskset` it therefore
sees no idle core while anything else runs, and a compaction of 2 files took up to 31 s.

Earlier runs gave 70,452 keys/s at 312 million and 104,207 at 1 billion. They had no aged levels and never reached the bottom. The
empty store is slower than both here, so the levels are not the whole cause. The rest was not isolated.
