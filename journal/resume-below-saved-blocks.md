# A resume forked a shard below a settled payment

- **Found by** a model that tested the operator's procedures. A shard lost its 10 disks, and one node got an older backup. The documented
  comparison with `shardnote status` passed, because the zone had been down. The resume forked the shard, and the payee had 0.00 of 25.00.
- **Cause.** A node asked only its 9 peers. After 7 lost logs, a saved block may be only in a gateway's archive or in the parent's record.
- **Fix.** A resuming node imports and executes the blocks that gateways hold. With fewer than 4 voting peers it also requires answers
  from every gateway and from 7 voting nodes of the parent, none above its head. A parent node counts its state, its logged blocks and its
  buffered reports. The manual comparison is gone.
- **Tests.** `waits_for_a_gateway_and_imports_the_blocks_that_only_it_holds` (`cluster`) and
  `does_not_resume_below_a_block_that_the_parent_holds` (`services`). Two older tests of 9 and 10 lost logs now start the zone too.
- **Cost.** After 7 lost logs, a chain waits for every listed gateway and for its parent, and stays stopped if a saved block that one of
  them knows has no whole copy left. The recovery channel has one more response, which an earlier release does not send.
- **Limit.** Child chains are not asked. A root block that only a shard's mint cites, and that no gateway holds, goes unnoticed.
