# The size of a light sync showed a single payment

Found by a model that tested light wallets: paying the 25th open invoice added a query. An earlier test had shown that 3 to 8 note
rows need a larger query in up to 1% of cases.

**Cause.** A hit at index k adds k + 1 lookups, and the second round held 8. The query for 8 rows holds only 2 rows of one stripe.

**Fix.** The second round holds 128 lookups: the 80 that hits can add to the three series, and the next counters of each hit. Note
rows use the query for 32, in which 8 random rows do not fit with a calculated probability of 2 in 10^7.

**Not fixed.** A sync must download every payment, so any fixed size is exceeded by enough of them.

**Tests.** `few_payments_need_only_fixed_rounds`, `sync_has_spare_capacity_for_note_rows`.

**Cost.** One run of `shardnote-bench wallet --scan-epochs 0`, at a load average of about 260: a day's background sync takes 1.05 MB
instead of 563 KB, just above the design target of 1 MB, and 0.48 core-seconds of the operators instead of 0.15. The earlier figures
are those of the manual, from another run.
