# One payment made two orders of a light wallet `paid`

- Found by: a model that tested the clients before release 0.5.0. It computed two colliding ids.
- Symptom: paying one of two orders with equal terms made the other `paid`. A new order that collided with a paid one was refused.
- Cause: a light wallet's address has 32 bits of a keyed digest of the id, and every payment with those bits counted for that id. By arithmetic, 1.2% of the wallets
  with 10,000 orders have such a pair.
- Fix: a payment to the address of a stored request counts only for that request.
- Test: `payment_counts_for_one_of_two_orders_with_one_tag`.
- Cost: one indexed lookup for each payment of an id.

**Open.** A copy that lacks the paid request sees the same as if another copy had issued its own order:
`payment_counts_for_no_order_of_another_copy_with_its_tag`. Only more bits in the address can tell them apart. The diversifier's other bytes hold the kind, the MAC of the
tag key and the terms, and the open invoices of release 0.4.0 have this layout. Without the viewing key, nobody can aim for a collision.
