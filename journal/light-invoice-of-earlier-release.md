# A paid light invoice of 0.2.0 was `open` after its recovery

- Found by: a model that tested the clients.
- Symptom: on a restored shop, `request --recover` returned a new `open` invoice, which the customer paid again.
- Cause: 0.2.0 gave the address a random nonce, so no payment matched the id, and a recovery without a match issued a new invoice.
- Fix: an invoice with a chosen id fails with `ambiguous_recovery` while a payment to such an address has its amount and memo, and belongs
  to no stored request. A recovery ignores the memo. The ledger holds nothing that tells the order from a new sale with its terms, so
  the caller says that with `--new-sale`.
- The first fix covered only `--recover`, because it could not tell an old address from a new one of an unknown id. A model that tested it
  found that a payment to `address` refused a recovery too. The last 2 bytes of a new address are now a keyed checksum of its 4 bytes of the id
  and of the terms, which the wallet verifies against the payment's amount and memo. A new MAC would have hidden the address from 0.2.0.
- Not covered: 6 in 65,536 old addresses pass that checksum (calculated). Without `--recover`, an old payment whose payer replaced the memo
  does not match. A new payment whose payer replaced the memo counts as an old one.
- Tests: `restore_refuses_paid_order_id_of_an_earlier_release`, `recovery_is_refused_while_an_unidentified_payment_has_its_amount`,
  `payments_to_other_ids_refuse_no_invoice_of_their_amount`.
- Cost: a copy that lacks the requests of 0.2.0 needs `--new-sale` to repeat their terms. Each other invoice with a chosen id reads all incoming
  payments; not measured.

A second model that tested the clients showed the same for a scan shop's invoice of 0.1.0. The check now covers the scan wallets whose mnemonic
has no profile, and their new addresses have the checksum too, in 10 bytes. Such a wallet cannot tell its addresses of 0.2.0
from those of 0.1.0. The test is `restore_refuses_paid_order_id_of_release_0_1_0`.

**What has no fix.** A restored shop holds a payment of 12.00 with the memo "Ana" to a random address, and is asked for an invoice of
12.00 with the memo "Order 17". Either Ana paid order 17 and replaced its memo, or she paid another sale and order 17 is new. The old
address encodes neither id nor terms, and the restore lacks the old requests, so the keys, the ledger and the command are the same in
both cases. A refusal would therefore hit every new order at a price that the shop ever charged before the upgrade, for good, and
0.2.0's programs pass no `--new-sale`. Only the caller knows that an order is old, and says so with `--recover`, which is refused.
`restore_refuses_order_of_an_earlier_release_that_was_paid_with_another_memo` stays an expected failure.
