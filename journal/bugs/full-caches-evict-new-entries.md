# Ingest recovered every tag again after an outage of the root

Found in a run at 20,000 transfers/s with the root down for 45 s. When it returned, ingest recovered all 1.9 million tags of the backlog a
second time, on 6 cores for 10 s, although its cache of lookup keys had room for twice as many.

**Cause.** `quick_cache` reserves 97% of its capacity for entries that were read again, and fills that share with the first entries. They leave
only when others are read again, which lookup keys normally never are. So after 90 s, new entries had 3% of the cache. The caches of tree groups and
of old blocks had the same fault.

**Fix.** `create_recent_cache` gives new entries 80%. Ingest also keeps the batches that it has built for a query, with their trees, because all
receivers ask for the same ones. The outage was not repeated on one machine.

**Test.** `a_full_cache_keeps_the_newest_values_that_nobody_has_read`. With the old share it lacks 5,696 of the newest 6,000 entries.
