# Without the root, every wait downloaded all blocks of its shard

Found by a model that ran 0.4.0 at full size. With the root down, not one wait showed a same-shard payment from the tenth second on.

**Cause.** Only seals had record tables, so a wait read unminted batches by downloading them: 350 KB/s for each wait at the peak.

**Fix.** Rule RECORD-9: operators answer the standing query from [tail tables](../tail-tables.md). The download is deleted.

**Test.** `bytes_of_a_wait_grow_with_neither_the_outage_nor_the_traffic`, for a stopped root and a stopped zone.

**Cost.** A wait's peers learn its shard while that is stalled. Like any record, a tail table shows only the tags that have a slot; the
download showed all. The next sync finds the others.
