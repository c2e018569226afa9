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
behind a trait of 6 methods, with RocksDB as the fallback. The same trait gives the simulator its in-memory store.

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
