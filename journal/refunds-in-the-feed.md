# The feed lists refunds as events

- Problem: an entry keeps its cursor once it is saved, so a reader who had passed it never learned of its refund.
- Rejected: a new sequence number for the refunded entry. Readers of 0.3.0 would book the payment twice, and every later checksum would change.
- Decision: a refund takes the next number of the same counter, in its own table, and only `?events=true` lists it. The migration adds the
  earlier refunds after the last entry, so an existing cursor finds them all.
- Wrong guess: that a reader of events could also pass a cursor of the plain feed. The paying copy gives a payment two numbers, and a restored
  copy gives the second to its refund, so that cursor would skip the refund there. The checksum of events therefore covers the refunds.
- Test: `history_feed_lists_a_saved_payment_again_once_it_is_refunded`, `feed_lists_the_refunds_of_an_earlier_release_after_its_entries`.
