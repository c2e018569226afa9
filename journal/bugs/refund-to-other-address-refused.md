# After an undelivered refund, `refund --to` failed with `payment_id_reused`

- **Found by** a model that tested the clients.
- **Cause:** a refund without a key skipped only the ids of live refunds, so it took that of the undelivered one, which has another payee.
- **Fix:** it also skips those. Every copy reads them from the ledger, so all still select one id.
- **Test:** `undelivered_refund_can_go_to_another_address_without_a_key`.
