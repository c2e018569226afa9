# What `status` takes as proof that a shard advances

**Problem.** For up to 5 epochs after all nodes of a shard had stopped, `shardnote status` said "Payments work". It took any block of the
last 5 epochs as proof of progress, and waited for a new block only of the root.

| Option | Result |
|---|---|
| A shorter threshold | It only shortens the wrong answer, and a busy machine then fails healthy shards |
| Gateways report lost connections | Immediate after a crash, but blind to paused nodes, a partition that drops packets, and 4 stopped nodes of 10 |
| Wait for a new block of every chain | Right in all those cases. A healthy network answers within one epoch, as before, and a stopped shard takes up to 5 |

**Decision.** Both of the last two. The wait makes the answer right, and `nodes_lost` ends it early. The early end applies only to
shards: a gateway that has lost a zone says nothing about settlement, so the command waits until the root's reports show it.
A gateway's tips are not certified, so the wait ends after 10 epochs in any case.

The status page needed no change, because each of its reports asks the nodes.
