# The gateway's transaction index had no bound after a timestamp correction

- **Found by** a model that reviewed the gateway.
- **Symptom.** By reading: `SubmitAndFollow` with an anchor dated in the future indexed every later block, and none was evicted.
- **Cause.** The index bounded timestamps only from below.
- **Fix.** Anchors and entries that are dated over one anchor window after the tip are outside the index.
- **Test.** `the_stream_ends_for_an_anchor_whose_date_was_corrected`.
- **Cost.** After such a correction, a transaction with an earlier anchor cannot be followed; a sync finds it.
