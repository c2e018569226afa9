# A till and its shop booked one sale on different days

- Found by: two models that tested 0.4.0.
- Symptom: a cross-shard sale just before midnight, or before an outage of the shop's shard, was on one day in the till and on the next in
  the shop.
- Cause: a wallet that reads by tags dated income by the payer's block, and a scan wallet by the mint.
- Fix: both use the payer's block. No table holds the time of the mint.
- Test: `till_and_shop_give_a_delayed_sale_one_time`.
- Cost: a day's statement can gain a sale after midnight. Entries that a scan wallet of 0.4.0 has stored keep the date of their mint.
