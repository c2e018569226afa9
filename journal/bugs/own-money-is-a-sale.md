# A shop's payment to itself and its redeemed claim codes counted as sales

- **Found by** a model that tested the books.
- **Symptom:** `sales` listed them, and the statement's revenue included them.
- **Cause:** every incoming private payment was a sale, unless it was a refund or forwarded by a move.
- **Fix:** both are other income. The wallet's own outgoing entry identifies a payment to itself. The memo of a redemption or a reclamation ends with
  a MAC of its address under the viewing key, so every copy agrees and a customer's memo `Claim code` changes nothing.
- **Tests:** `payment_to_itself_is_no_sale_on_any_copy` and `redeemed_code_is_no_sale_but_a_payment_with_its_memo_is`.
- **Cost:** one indexed read for each sale, and one derivation of an address for each stored payment within the shard.
  Codes that release 0.4.0 has redeemed stay sales, and so do the shop's payments to its tills.
