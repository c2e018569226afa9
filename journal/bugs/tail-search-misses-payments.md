# Without the root, a wait downloaded the whole outage before it showed anything

Found by a model that tested 0.4.0. On 1 Mbit/s and after 60 s without the root, a wait missed a same-shard payment. A download that
had started also blocked the records after the root had returned.

**Cause.** The search started where the root had stopped, committed only after its last block, and ran inside the handling of an
update.

**Fix.** Rule LIGHT-9: the search of a new invoice starts at its issuing, runs beside the stream, commits each segment, and is
cancelled once the shard's mints have caught up. It does not end at the first mint, because a shard can mint while its own batches are
stuck; each round skips the minted ones instead. A round starts and is cancelled only on the timer's tick, and advances only while the
listener waits for a reply. So its requests never see a record half applied. A fence passes only once the search has reached its block.

**Test.** `downloads_of_a_new_invoice_do_not_grow_with_the_outage`,
`payment_in_the_first_segment_of_a_long_tail_is_shown_and_spendable` and
`records_replace_a_slow_download_of_the_tail_once_the_root_returns`. `watch_during_outage_shows_no_payment` is unchanged.

**Replaced** by [tail tables](../tail-tables.md), which also renamed these tests.

**Cost.** One request for a path follows each segment but the last. A wait still downloads all new blocks of its shard, about 350 KB/s
at the peak. If the payer has paid the same tag key earlier in the outage, only the next sync finds the payment.
