# A shard that knew no key of its zone received no seals

- **Found by** a model that reviewed the fix of key changes.
- **Symptom.** A committee that had missed the replacement of 7 or more keys of its parent refused those nodes for good.
- **Cause.** It learned changes only from 4 announcers, whose connections it accepts only by known keys. A shard's state cites no certificate of its zone.
- **Fix.** After 10 epochs without a seal, a node verifies the parent's newest block on a gateway, and learns the changes that its certificate needs.
- **Test.** `a_committee_that_knows_no_key_of_its_parent_learns_them_from_a_gateway`.
- **Cost.** While the root is stopped, each zone or shard node sends one gateway two requests in every 10 epochs.
