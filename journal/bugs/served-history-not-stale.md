# The served history lacked settled payments and did not say `stale`

- Found by: a model that tested 0.4.0.
- Symptom: `GET /v1/payments` and `GET /v1/sales/{receipt}` answered from the store. A light wallet's server lacked another copy's payments
  for up to 30 epochs.
- Cause: each route chose whether to sync and which keys to return.
- Fix: one function, `sync_for_read`, syncs and returns the keys `as_of` and `stale` of the lists, the sale and the statement.
- Test: `check_stale_till` in `till_sees_no_wage_and_charges_each_order_once`.
- Cost: a read of the history waits for a scan wallet's next fence, at most 0.2 epochs and a round trip, or for a light wallet's sync.
