# A backfill on a slow link kept its node from voting

- **Found by** a model that tested nodes on capped links.
- **Symptom.** After a snapshot, a node's link filled with frames, its history never became complete, and it fell behind.
- **Cause.** A frame took longer than the timeout. The backfill then asked the next peer and ignored the late response, which cannot be canceled. So every peer sent the same frame, and none counted.
- **Fix.** A request stays open until a probe behind it is answered. Further peers are asked after doubling delays, and the first response counts. A slow frame is followed by an equally long pause, and a catch-up goes first.
- **Test.** `a_backfill_finishes_on_a_link_that_is_too_slow_for_the_timeout`. On real processes, `backfill_starves_node.py` passed in its one run.
- **Cost.** One more round trip for each frame. A backfill whose frames take over an epoch uses half of the time. Not measured.
- **Not chosen.** Smaller frames: a part of a stored frame needs the headers up to its certificate, which are most of a small block.
