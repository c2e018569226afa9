# A burst of wallets overflowed the accept queue

Found by reading, while looking for what would stop a serving process at 1,000 new connections/s. A paused gateway held 129 new connections,
and the kernel dropped the rest, each of which retries only after 1 s. So a stall of 130 ms, or the wallets of a lost operator, cost seconds.

**Cause.** Tokio listens with a backlog of 128. Also, a full server waited for each evicted connection to close before its next `accept`.

**Fix.** Every server asks for the system's largest backlog, and a thirty-second of its connections may still be closing. The same paused
gateway then held all of 3,000.

**Test.** `a_paused_gateway_queues_a_burst_of_connections`. The failure was shown with the earlier executable, not with this test.
