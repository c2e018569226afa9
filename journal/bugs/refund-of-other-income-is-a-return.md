# The refund of a payment that is no sale counted as returned

- **Found by** a model that tested the fix of [own-money-is-a-sale.md](own-money-is-a-sale.md).
- **Symptom:** after `refund --receipt` of a shop's payment to itself, the statement's sales minus returned was too low. Balances were right.
- **Cause:** the category of a refund did not depend on that of the refunded entry.
- **Fix:** a refund of other income is a payment. Booking an entry as other income books its refunds again, so the order of their discovery does not matter.
- **Test:** `refund_of_a_payment_to_itself_is_no_return_on_any_copy`.
- **Cost:** one indexed read for each entry of other income, and two for each refund.
