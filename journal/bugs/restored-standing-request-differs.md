# A light wallet's other device printed another address for a paid standing request

- **Found by** a model that tested proofs of income. A model that tested the first fix found the second way.
- **Symptom:** `request --standing` with the old id printed a new address, for which the employer's `confirm-payments` found no payment. After the first
  fix it still did on a device that had not synced since the payment.
- **Cause:** the address depends on the id and on the index of its tag key, and every new request took a free index. The first fix read only the stored
  payments, and a new standing request did not sync.
- **Fix:** a light wallet syncs before a standing request with a chosen id, which then takes the index that an earlier payment to that id shows.
- **Tests:** `restored_wallet_repeats_a_paid_standing_request` and `unsynced_device_repeats_a_paid_standing_request`.
- **Cost:** one sync, and like an invoice with a chosen id the request fails without a fence. `--new-sale` and a generated id need neither. The
  web wallet [had the same bug](web-payer-code-differs.md). An unpaid request still gets another address, because no ledger shows its index.
