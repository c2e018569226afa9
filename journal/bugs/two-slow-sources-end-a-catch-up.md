# Two slow peers made a node vote 18 blocks behind

- **Found by** a model that compared tests with their earlier versions: `replay_asks_each_slow_source_once` accepted 2 slow senders instead of 3.
- **Cause.** A node stops catching up once an attempt has not reduced its lag, because that is normal on a slow link. Two attempts sufficed for that
  conclusion, although each could have had a faulty source. The node never asked a fast peer.
- **Fix.** The conclusion needs 4 attempts.
- **Test.** The same one, which expects all 3 senders again.
- **Cost.** On a link on which the chain grows by over 8 blocks during an attempt, a node votes up to two attempts later.
