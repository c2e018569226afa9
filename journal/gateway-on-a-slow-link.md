# A gateway never caught up on a link with 3 times its traffic

- **Found by** a model that tested nodes and gateways on capped links.
- **Symptom.** After a stop of 12 epochs, the gateway filled its link and was still 14 to 23 epochs behind 65 epochs later.
- **Cause.** The follower took a segment that was still arriving for silence, and requested it from up to 10 nodes. The backfill abandoned
  a frame after 3 epochs, however fast it arrived.
- **Fix.** Streams count their bytes. Of several that are in the middle of a segment, only the fastest stays open, and such trials become
  rarer while they last. A node's frame gets more time while it arrives at the minimum rate, as a gateway's does.
- **Test.** `a_slow_download_is_not_repeated_from_every_node`. In one rerun of the first case, the gateway served within 4 epochs and was ready within 12.
- **Cost.** A source that stops in the middle of a long download is replaced after up to one epoch instead of an eighth. Two faulty nodes
  that hold a trial among themselves can delay a chain by 4 epochs, and three by 12, while no correct node's stream is open.
