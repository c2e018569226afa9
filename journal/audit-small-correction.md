# The audit passed on a prefix after a small clock correction

Found by a model that tested the operator's tools. After clocks that were 9 minutes ahead had been corrected, the audit verified no
later transaction and passed, even with every node stopped.

**Cause.** It ended at the first block dated from its start time to 10 minutes later, which an old block can be.

**Fix.** Without `--until-ms` it also reads up to the greatest height that any gateway names and proves. With `--until-ms` it still
ends at the first block dated from that time.

A second model found that a gateway which failed that one request still shortened the audit. The request is now repeated, and a
chain without a proven tip is stale.

**Test.** `a_block_before_a_small_correction_does_not_end_the_audit`.

**Cost.** One more request to each gateway, and the blocks up to its tip. Not measured.
