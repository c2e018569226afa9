# A transfer was refunded while the backlog of its destination drained

- **Found by** a model that tested settlement.
- **Symptom.** After a zone outage of 120 s, 11 transfers from an idle shard to the busy one were accepted and refunded, although all chains were running.
- **Cause.** A shard's mints reach the root in its reports, which rule REPORT-2 keeps in order. Until the backlog is shorter than 10 epochs, rule MASK-1 therefore clears the bit of a shard that mints on time. Wallets refuse such a payment by rule WALLET-3, so it takes `--allow-delay` or another client. The amount returns, and the fee is lost.
- **Fix.** Rule MASK-6. A seal that decides a batch of over 3 epochs marks its shard as draining in the root's header, for `refund_timeout`. A draining shard keeps its bit.
- **Tests.** `a_transfer_is_not_refunded_while_the_backlog_of_its_destination_drains` failed before, and `a_shard_keeps_its_bit_while_its_backlog_drains` covers the rule's edges.
- **Cost.** 4 bytes in each header of version 4, and 9 in a root header for each draining shard. A shard that fails while it drains keeps its bit for 10 epochs after its last late batch, as it does after its last mint. Those receipts are minted when it returns.

| Option | Finding |
|---|---|
| The source refuses transfers to that shard | It cannot see a destination |
| Every shard refuses all transfers while any backlog drains | One zone's outage, or one captured shard, would stop the whole network |
| A zone takes the oldest report of all its shards first | It helps no source in another zone, and one shard's backlog would delay its neighbors |
| Set the bit of a shard whose batches the same seal decides | It needs no state, and was first thought to work. But a seal can hold the source's zone without the destination's, and a shard that reports on time without minting would never be refunded |
| A zone also cites each shard's newest header, out of order | The root would know the true mint. It needs a second kind of report and a second status of each shard, in both tiers and in pruned blocks |
| **Remember the last late batch of each shard** | **Chosen.** The state is in the header, so pruned blocks and snapshots need no change |
