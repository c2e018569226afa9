# Moved nodes stayed disconnected after a restart of all nodes

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Six seats of each committee had moved, each with only its own entry changed. In 3 of 5 restarts of all nodes, 1 to 3 nodes stayed
without a quorum. One further stopped node then halted the shard.

**Cause.** Rule SEAT-9 needed 4 equal reports of an address. A neighbor reports only in its greeting, so only to the moved node that connects later. If
both start at once, the reports are divided between them, and neither has 4.

**Fix.** The threshold is gone. It protected little, because the handshake authenticates the key, and a member could already state any address as its
own. The node tries each different report in turn. After a connection it uses only that neighbor's own statement.

**Test.** `one_true_report_is_used_beside_three_false_ones`, which replaces the test of the threshold.

**Cost.** Each false report delays the connection of two moved nodes by 10 s. Until their first connection, a Byzantine neighbor can also halve
the time in which two nodes dial each other's configured address.
