# A backlog never drained on a slow link

- **Found by** a model that tested settlement.
- **Symptom.** After a zone outage of 90 s, with 1.5 MB/s for each connection and 0.22 MB/s of reports, the oldest batch kept aging. 18,467 receipts stayed stranded, and 95% of the delivered reports were duplicates.
- **Cause.** A receiver repeated a pull every 200 ms, and after every push of its provider, while the answer was in flight. Each repeat queued another 1 MiB. The provider also kept pushing reports that followed the gap.
- **Fix.** A pull stays pending until a message continues its cursor. Only a message of that sender that arrives after the timeout repeats it, because a connection delivers in order. A sender pauses its pushes while its answers end below its head. No message format changed.
- **Tests.** `a_backlog_drains_over_links_that_are_less_than_twice_as_fast_as_the_traffic`, `a_pull_is_repeated_only_after_a_claim_that_follows_its_timeout`.
- **Cost.** A lost pull to an idle chain waits for the sender's next announcement, up to 750 ms. All four senders still answer during a backlog, so a receiver downloads it up to four times.
