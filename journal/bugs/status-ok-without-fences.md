# `status` said "Payments work" while no wallet of a shard got a read fence

- Found by: a model that tested the nodes of 0.4.0.
- Symptom: when the gateways reached only 6 voting nodes of a running shard, every wallet was stale and no invoice with an id could be
  issued, without any problem in `status`.
- Cause: blocks need one reachable node and a fence needs 7, and `status` looked only at blocks.
- Fix: `status` asks the gateways for a fence of each advancing shard, and reports `no_read_fence`.
- Test: `says_what_members_can_do_with_and_without_the_answers_of_nodes`.
- Cost: one more round trip, and one batch of votes for each shard and gateway.
