# The latency card denied settled payments, and named a wrong period

- Found by: a model that tested the status page of 0.4.0.
- Symptom: the card said "none settled" beside settled same-shard payments. After a growth, figures of 120 s were labelled "last 4 s".
- Cause: the latency covers only settlement between shards, but its texts spoke of all payments. The period was that of the newest shard.
- Fix: the texts say "between shards", and the period is the longest of any shard.
- Test: `an_added_shard_does_not_shorten_the_period_of_the_figures`, `status_page_follows_payments_and_faults`.
