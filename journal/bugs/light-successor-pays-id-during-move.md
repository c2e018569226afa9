# A second device of a light successor paid an inherited id during an interrupted move

- **Found by** a model that tested the clients.
- **Symptom:** the successor already had money, and `move` was killed once its payment was saved. Another device paid an id of the old wallet again.
- **Cause:** only the forwarded note named the predecessor. A light device whose notes suffice pays without a sync, and nothing had spent its head.
- **Fix:** a light successor that has a fee first saves the predecessor as incomplete. Every payment of another device then conflicts, and syncs.
  Saving the digests first was rejected: it would leave the money to a thief for up to 1,700 transactions, and miss concurrent payments.
- **Test:** `funded_device_of_a_light_successor_pays_no_id_during_an_interrupted_move`.
- **Cost:** one fee and one saved transaction before the money moves. If the move then fails, that wallet refuses ids until it is repeated or closed.
- **Not covered:** a successor without money has no head to spend. By reading, its device misses the move if it gets other money by a wait, and
  pays the id before its next sync, while the move stays interrupted.
