# Overlapping payments to two addresses of one order both settled

- Found by: a model that tested the fixes of invoices.
- Symptom: an order had two addresses, from two devices of a light shop or from both sides of an upgrade. A customer's overlapping
  payments both settled. A payment to the address that a copy had not issued had no `request_id` there. A copy that had scanned a refunded
  invoice payment with 0.2.0 could not pay that invoice after its upgrade.
- Cause: the local reservation and the ledger's lock derived from the whole address, and the history joined on it. The lock's sequence
  came from a table that 0.2.0 does not fill.
- Fix: reservation, lock (rule LOCK-7) and a payroll's check for repeated invoices derive from the order. The sequence counts the
  order's saved payments in the history. The history and an invoice's status attribute a payment with the same function.
- Rejected: spending the order's lock besides that of the default id. Every invoice payment would have had the shape of a sweep, which is
  public, slower to prove, and limited to 64 in a block. So the order's lock replaces the other, except for one anchor window after a
  directory's upgrade, when another copy's transaction of 0.2.0 can be pending.
- Test: `overlapping_payments_to_two_addresses_of_one_order_pay_once`, `payment_to_another_address_of_the_order_has_its_request_id`,
  `copy_that_an_earlier_release_has_synced_pays_a_refunded_invoice`, `payroll_with_two_addresses_of_one_order_is_refused`,
  `upgraded_copy_conflicts_with_a_pending_payment_of_an_earlier_release`, and the model `outcomes_agree_with_what_the_shop_holds`.
- Cost: a copy that stays on 0.2.0 shares no lock with an upgraded copy for an invoice's default id. If both pay at once from different
  notes, both payments settle, so all copies must be upgraded together. A page of a light wallet's history can read all requests. Speed
  was not measured.

[A later fix](invoice-paid-by-two-releases.md) reversed that choice: every payment now spends both locks.
