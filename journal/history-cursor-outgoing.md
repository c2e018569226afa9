# A restored wallet accepted a cursor and skipped outgoing payments

- Found by: a model that tested a shop's wallet.
- Symptom: `GET /v1/payments` on a restored wallet returned an empty page for the old cursor, and the books had 20 of 30 wages.
- Cause: the cursor's checksum covered only incoming payments, and an own payment takes two sequence numbers in the copy that makes it.
- Fix: a cursor of the whole history has a checksum of all saved entries. Cursors from before the upgrade stay valid in their directory.
- Test: `history_cursor_of_another_copy_skips_no_outgoing_payment`.
- Cost: a server keeps 24 bytes for each entry, and reads the whole history once. An event id of `/v1/incoming` is no longer a cursor of
  `/v1/payments`.
