# A backlog never drained on a slow link

- **Found by** a model that tested settlement.
- **Symptom.** After a zone outage of 90 s, with 1.5 MB/s for each connection and 0.22 MB/s of reports, the oldest batch kept aging. 18,467 receipts stayed stranded, and 95% of the delivered reports were duplicates.
- **Cause.** A receiver repeated a pull every 200 ms, and after every push of its provider, while the answer was in flight. Each repeat queued another 1 MiB. The provider also kept pushing reports that followed the gap.
- **Fix.** A pull stays pending until a message continues its cursor. Only a message of that sender that arrives after the timeout repeats it, because a connection delivers in order. A sender pauses its pushes while its answers end below its head. No message format changed.
- **Tests.** `a_backlog_drains_over_links_that_are_less_than_twice_as_fast_as_the_traffic`, `a_pull_is_repeated_only_after_a_claim_that_follows_its_timeout`.
- **Cost.** A lost pull to an idle chain waits for the sender's next announcement, up to 750 ms.

## Senders that share a link

- **Found by** a model that tested the fix above. With one cap of 2.5 times the traffic for all four connections, the oldest batch aged from 11 to 29 epochs, and 85% of the reports were duplicates.
- **Cause.** All four senders were asked for every part of the backlog. The first test capped each connection by itself.
- **Fix.** After a full answer only the provider is asked, while it is at least half as fast as another sender was. A faulty provider that sends less than full answers delays no other pull. That alone failed at 1.7 times the traffic, where announcements that were queued behind other answers repeated the pulls. So a full answer also restarts the timeout of every pull.
- **Test.** `a_backlog_drains_if_all_senders_share_one_link`.
- **Cost.** On a slow link, a provider that fails during a backlog delays its receiver by up to 10 s.

## The first and the last part of a backlog

- **Found by** a model that read that test, which had been eased from 1.7 to 2.5 times the traffic. At 1.7 times, the backlog of 12 s first grew from 212 to 300 batches, and had not drained after 40 s.
- **Cause.** Until the first full answer, and after the last, all four senders were asked.
- **Fix.** From a pull of more than 8 blocks until 10 s after fewer are missing, the other senders wait for about as long as the provider's answer may need. A first attempt measured that by an old claim, and so asked all four in the middle of the backlog. Its delay depends only on its own claim and its own earlier speed, so no faulty sender can lengthen it.
- **Test.** `a_backlog_drains_if_all_senders_share_one_link`, at 1.7 times again. It drains within 22 s.
- **Cost.** A sender that announces a backlog and then stays silent delays its receiver by up to 2.9 s, or 10 s on a slow link.
