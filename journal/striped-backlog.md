# A gateway that was behind on a capped link did not catch up

- **Found by** a model that tested the fix in `gateway-behind-a-busy-chain.md`, which caused it.
- **Symptom.** After a pause of 8 s on a link with 1.6 or 1.8 times its traffic, a gateway's lag grew to 30 s.
- **Cause.** The backlog was striped although the link was the limit. Stripes share the link, so their gaps exceeded the hedge delay, and the gateway opened about 10 connections per second for the same blocks.
- **Tried.** A longer hedge delay and fewer races left about 1.5 connections per second, but the lag still grew. That remaining overhead was not isolated.
- **Fix.** A block older than 3 epochs ends striping, so one connection reads the backlog in whole segments. Striping starts again only if the lag is below that and grows. With a factor of 1.6, the gateway was current after about 52 s, and one without striping after 43 s, in one run on a loaded machine.
- **Also.** The replayed nodes of `shardnote-bench catch-up` served no frames, so each striped stream failed and was reopened. They now serve single blocks.
- **Test.** `a_backlog_arrives_on_one_connection`.
- **Cost.** A lag below 3 epochs on a capped link may grow to that before it shrinks, or persist. If one connection is slower than the chain, a gateway that is over 3 epochs behind recovers only by a checkpoint. `a_backlog_arrives_on_several_connections_if_each_is_limited` is expected to fail for that reason.
