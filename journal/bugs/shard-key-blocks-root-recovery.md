# A shard's key change blocked its recovery together with the root

- **Found by** a model that tested 0.4.0.
- **Symptom.** `apply --stopped` and `recovery network` failed with `SEAT-1`, if the shard had ever replaced a key and its zone was running.
- **Cause.** The command attached only the changes of shards whose zone was stopped, and the root's nodes follow no shard's keys.
- **Fix.** `Acceptance::new` derives the changes from the certificates and approvals that the acceptance holds.
- **Test.** `the_root_resumes_together_with_a_shard_that_has_replaced_a_key`.
- **Cost.** The request also carries the changes of the root and the zones.
