# An idle zone left a recovery record out of block after block

- **Found by** a model that tested 0.4.0.
- **Symptom.** `recovery apply` failed after 30 epochs with `these chains have not accepted the record yet`, while the zone and the root were healthy.
- **Cause.** An idle zone's heartbeats are about 24 views apart. That counted as two failed rotations, after which every third view omits all entries, and 24 is a multiple of 3.
- **Fix.** Only a view in which a block was due counts as failed.
- **Test.** `an_idle_zone_accepts_a_record_with_its_next_heartbeat`.
- **Cost.** A record still waits up to 4 epochs for that heartbeat.
