# A `SubmitAndFollow` stream had no time limit

Found by a model that tested 0.4.0. While the root was down, the stream outlasted its documented 2 anchor windows.

**Cause.** The windows bounded only the age of the anchor.

**Fix.** The stream ends after 2 anchor windows. The other streams that hold the state of a request, those of records and cohorts, end
after 35 epochs. Subscriptions got no limit, because their end would look like a failure to each follower, and TCP already finds a
client that is gone.

**Test.** `the_stream_of_a_pending_payment_ends_after_two_anchor_windows`.

**Cost.** None known.
