# Tables in use are outside `table_cache_bytes`

- **Found by** a model that reviewed the gateway.
- **Symptom.** A query holds the tables that it reads or builds, although the cache has refused or evicted them. Each worker can do so at once.
- **Cause.** The cache counts its entries, not the tables that are alive.
- **Narrowed.** The manifest states each table's size, so a pass now reserves its missing tables from an eighth of the setting, and waits otherwise.
  The excess no longer grows with the workers.
- **Not fixed.** One step that is larger than that eighth runs alone, and exceeds it. The open page and the window exist in no file, so streaming
  from files would not cover them either.
- **Test.** `tables_that_a_query_reads_stay_within_the_limit_of_the_cache` is expected to fail.
- **Cost.** The cache is an eighth smaller.
