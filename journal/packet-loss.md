# On lossy links a healthy network refused most payments

- **Found by** a model that tested lossy networks.
- **Symptom.** At 0.3% loss under CUBIC, a zone at 2,500 transfers/s refused about 70%, and settled others late.
- **Cause.** Loss limits each connection, and a zone's leader sent all its shards' outputs through one connection to each voter, which already had them. Shards did the same for 300 views after one missed transaction, and repeated gossip that was still in flight.
- **Fix.** The exchange of blocks from 8c402dd, whose `journal/packet-loss.md` compares the options. Proposals hold digests, a voter requests only the parts that it lacks, a whole block is fetched only after that, and repeats of gossip back off. Unlike there, the messages of release 0.2.0 keep their encoding, so the protocol version is unchanged.
- **Tests.** `a_zone_settles_more_than_one_connection_carries`, in which 2,472 of 2,560 transfers were late before; `a_shard_saves_more_than_one_connection_carries`; `selective_gossip_needs_no_whole_block_and_keeps_views_short`.
- **Not shown.** On real processes with 0.5 MB/s for each connection, refusals fell from 18,277 to 375 of 37,500 and refunds from 5,286 to 0, but the median was 7.6 s and the generator left 3,561 unsent. Each is one run, at a load average of 140 to 345 on 32 cores. `gateway-behind-a-busy-chain.md` has a further cause.
- **Cost.** A faulty node that gossips selectively adds a round trip to a view, which the bound of 2,910 ms does not include. It also caused `partly-upgraded-zone.md`.
