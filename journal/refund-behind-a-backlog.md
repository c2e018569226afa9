# A transfer is refunded while the backlog of its destination drains (open)

- **Found by** a model that tested settlement.
- **Symptom.** After a zone outage of 120 s, 11 transfers from an idle shard to the busy one were accepted and refunded, although all chains were running.
- **Cause.** A shard's mints reach the root in its reports, which rule REPORT-2 keeps in order. Until the backlog is shorter than 10 epochs, rule MASK-1 therefore clears the bit of a shard that mints on time. Wallets refuse such a payment by rule WALLET-3, so it takes `--allow-delay` or another client. The amount returns, and the fee is lost.
- **Test.** `a_transfer_is_not_refunded_while_the_backlog_of_its_destination_drains`, which is expected to fail.
- **Cost.** None, because nothing changed.

No option was built:

| Option | Why not |
|---|---|
| The source refuses transfers to that shard | It cannot see a destination |
| Every shard refuses all transfers while any backlog drains | One zone's outage, or one captured shard, would stop the whole network |
| A zone takes the oldest report of all its shards first | It helps no source in another zone, and one shard's backlog would delay its neighbors |
| MASK-1 also sets the bit of a shard whose batches the seal decides | It would work. It changes the root's execution rules, so it needs a block version, a coordinated restart, and the upgrade of every gateway and wallet |
