# The feed listed one payment under two keys

- **Found by** a model that tested 0.4.0.
- **Symptom:** a reader of `/v1/payments?events=true` got a payment without a height and again with one, and booked it twice.
- **Cause:** the feed included pending entries, which are replaced when they are saved.
- **Fix:** events are only what a block has saved.
- **Test:** `history_feed_lists_a_saved_payment_again_once_it_is_refunded`.
- **Cost:** pending and failed payments need the list without `events`.
