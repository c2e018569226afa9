# Anyone could record an undone configuration again

- **Found by** a model that tested the operators' procedures of 0.4.0.
- **Symptom.** After a restore had undone a growth and its keys were deleted, the old proposal was submitted again. Its shard was then pending for good, and no later recovery of the root could complete.
- **Cause.** An approval named only the network, so it counted on every branch of the root.
- **Fix.** Approvals also sign the digest of the root's last recovery record, which the proposal's file holds.
- **Tests.** `a_recovery_of_the_root_voids_the_approvals_of_a_configuration`, `approvals_need_seven_current_keys_and_expire`.
- **Cost.** A recovery of the root voids open proposals. If the root has a record, its nodes of 0.4.0 refuse the new approvals, and new nodes the old ones. Without a record, the signed bytes and the file are unchanged.
