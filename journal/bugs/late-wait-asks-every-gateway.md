# Every late wait asked every gateway for a fence

Found by a model that read the light wallet's fallbacks.

**Cause.** A stopped shard makes all of its streams late, and no gateway has a fence of it. Each wait then connected to every gateway of the network, which
is 40 TLS handshakes at full size. It also did so while it had no stream at all, as after a restart of all operators.

**Fix.** Rule FENCE-5: a light wallet's timer asks the entry gateway and one other, a different one after each failure. Before its first sync, it asks only while a
stream is open.

**Test.** `late_stream_asks_two_gateways_for_each_fence`.

**Cost.** If several gateways have no fence, a wallet needs one more round for each. A sync still asks all of them.
