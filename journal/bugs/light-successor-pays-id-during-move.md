# A second device of a light successor paid an inherited id during an interrupted move

- **Found by** a model that tested the clients.
- **Symptom:** the successor already had money, and `move` was killed once its payment was saved. Another device paid an id of the old wallet again.
- **Cause:** only the forwarded note named the predecessor. A light device whose notes suffice pays without a sync, and nothing had spent its head.
- **Fix:** a light successor that has a fee first saves the predecessor as incomplete. Every payment of another device then conflicts, and syncs.
  Saving the digests first was rejected: it would leave the money to a thief for up to 1,700 transactions, and miss concurrent payments.
- **Test:** `funded_device_of_a_light_successor_pays_no_id_during_an_interrupted_move`.
- **Cost:** one fee and one saved transaction before the money moves. If the move then fails, that wallet refuses ids until it is repeated or closed.

## A successor without money

It has no fee for spending its head. A test showed that its other device misses the move if a wait finds other money, and then pays the id.

- **Fix:** a device whose only money has come from waits since its last sync syncs before it pays a chosen id. If that sync fails, it pays as before.
- **Test:** `device_that_only_a_wait_has_funded_pays_no_id_during_an_interrupted_move`.
- **Cost:** one sync. `new_invoice_is_paid_and_spendable_without_a_sync` now pays under a generated id.
- **Open:** an invoice under its default id, for which `device_that_only_a_wait_has_funded_pays_no_invoice_during_an_interrupted_move` is expected to fail.
  The same sync before every payment was built and undone. It precedes the first payment of each new member, and every payment of a payee that the
  benchmark reuses. A sync only before invoices would also show the gateway which kind of payee it is. Forwarding one fee first, so that the successor
  can spend its head, would leave the rest to a thief for two more transactions.
