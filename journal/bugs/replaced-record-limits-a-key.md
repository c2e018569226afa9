# A replaced recovery record stranded a shard's payments

- **Found by** a model that tested 0.4.0.
- **Symptom.** After a key change, a first record was sent to the zone and then replaced by one with a later base. The zone refused the kept blocks with `SEAT-5` for good, so a saved payment was neither minted nor refunded.
- **Cause.** The record's approval was verified as the certificate of height `base_height + 1`, which became the durable limit of the old key. Leaders also kept proposing reports that every voter refused, because only voters ran that check.
- **Fix.** `CommitteeTracker::verify_approval` learns nothing, and `SignedRecord::verify` accepts no other verifier. A leader's builder runs the voters' checks on each report, mint and record. Notarizations, proposed blocks and proposed configurations were read too, and teach nothing.
- **Tests.** `a_replaced_record_leaves_no_limit_on_a_replaced_key`, `the_approval_of_a_record_teaches_a_verifier_nothing`, `a_leader_omits_a_report_that_its_voters_would_refuse`.
- **Cost.** A leader takes one more lock for each report. No format changed, so a limit that 0.4.0 has stored stays until that node's data directory is wiped.
