# All calls between the processes of an operator shared 1,024 streams

Found by a model that tested 0.4.0. With 2,600 syncing members at two operators, successful calls fell from 1,786 to 22 per second. And
3,000 members of a stalled shard made a `balance` on a healthy one take 46 s.

**Cause.** A serving process had one HTTP/2 connection to each ingest and sync process, with an unbounded queue before it. Entry calls
held the streams that their peers needed, and each fence was a call of its own.

**Fix.** Each class of call has its own connections, and refuses what exceeds their streams. A serving process passes a shard's nonces
in batches, of which at most 16 are open. Passing only the root of a subtree was rejected, because wallets refuse a path of more than
12 levels.

**Test.** `each_class_refuses_its_excess_and_no_connection_exceeds_its_streams` and
`wallets_of_a_stalled_shard_block_no_other_fence_of_a_serving_process`.

**Cost.** A fence of a busy shard waits up to 50 ms longer. Serving and sync processes need ingest processes that have `GetFences`.
