# Tables in use are outside `table_cache_bytes`

- **Found by** a model that reviewed the gateway.
- **Symptom.** A query holds the tables that it reads or builds, although the cache has refused or evicted them. Each worker can do so at once.
- **Cause.** The cache counts its entries, not the tables that are alive.
- **Not fixed.** A fix needs a reservation before each load, whose size is unknown until the table is built; it was not tried.
- **Test.** `tables_that_a_query_reads_stay_within_the_limit_of_the_cache` is expected to fail.
- **Cost.** None, since nothing changed.
