# A stopped shard was called misdated

- Found by: a model that tested the fix for tags of a wrong day.
- Symptom: from 300 epochs after midnight UTC, a light wallet of a shard that had stopped before it failed `address` and `request` with
  `shard_misdated`.
- Cause: the check took the shard's newest block for its current time.
- Fix: a shard that is more than 3 epochs behind with its mints has at least the time of both the root and the device. A standing request
  holds no date, and is no longer checked.
- Test: `shard_that_is_stopped_across_midnight_is_not_misdated`.
- Cost: none in requests or formats.
