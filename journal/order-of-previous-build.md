# An order that commit 95183a9 issued was `unpaid`, or paid twice

- Found by: a model that tested the fixes of light wallets.
- Symptom: an upgraded copy called the paid order `unpaid`, and `--recover` gave `request_id_reused`. A customer paid both URIs of a light shop.
- Cause: the checksum that tells new addresses from random ones replaced the derivation of an order's terms.
- Fix: a payee accepts both derivations. A payer pays two light addresses with the same 4 bytes of the id once for each amount and memo.
  Issuing the old order tag again would have removed the checksum, and every light shop with two devices would refuse repeated prices.
- Not covered, by reading: both URIs of a light shop can be paid by a payer of 95183a9, by one who replaces the first one's memo, or by two
  copies of a payer at once. The shop then shows `overpaid`. Without its id, an address of 95183a9 looks random, so a copy that lacks
  its request refuses a new id with the same terms as `ambiguous_recovery`, unless it has `--new-sale`:
  `payment_to_a_legacy_tag_refuses_no_other_id` is expected to fail. No fix is possible: all 6 bytes are a keyed hash of the unknown id,
  and accepting them would accept the random ones of 0.2.0, whose paid orders could then be charged again.
- Tests: `legacy_diversifiers_match_recorded_requests`, `order_with_a_legacy_address_is_recognized_and_paid_once`,
  `order_with_a_legacy_tag_is_recognized_and_paid_once`.
- Cost: two more hashes for each comparison; not measured. A payer refuses a light shop's second sale with the same id, amount and memo.
