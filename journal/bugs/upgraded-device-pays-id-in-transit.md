# A device that 0.4.0 had synced paid an inherited id in transit

- **Found by** a model that reviewed the fix of [move-waits-for-stalled-shard.md](move-waits-for-stalled-shard.md).
- **Symptom:** a wallet moved with a payment in transit. A device of the new wallet synced with 0.4.0, was upgraded, and paid that id again.
- **Cause:** 0.4.0 skips the records of undecided ids, and no later sync reads those blocks again.
- **Fix:** each undecided digest also has a marker among the ordinary digests, which 0.4.0 stores. A marker without a record refuses the id.
  A release is therefore always saved, also if the ledger has never had the first record. A rescan in the migration was rejected, because it
  would read the ledger from its genesis in every wallet that has a predecessor.
- **Test:** `device_that_an_earlier_release_has_synced_refuses_an_id_in_transit`.
- **Cost:** 8 bytes for each such digest. A device that has skipped the release too refuses the freed id until it is restored. Until its upgrade, a
  device still does not know of the payment.
