# A copy on 0.2.0 and an upgraded copy both paid one invoice

- Found by: the model that fixed [orders with two addresses](order-with-two-addresses.md), which caused it.
- Symptom: both copies paid one invoice at once from different notes, and the shop got 24 for 12.
- Cause: under the default id, the order's lock replaced the id's lock, which is the only one that 0.2.0 spends.
- Fix: rule LOCK-7. Every invoice payment of a scan wallet spends both locks. The exception after an upgrade is gone.
- Test: `restored_copy_conflicts_with_a_pending_payment_of_an_earlier_release`.
- Cost: such a payment has the shape of a sweep, as one under a chosen id already had. An observer can tell it from a payment to an
  address out of one note, but not from a sweep or a payment out of several notes. It needs the 43 MB key and the slower proof, and
  shares the 64 bulk transactions of a block with payouts. Light wallets are unchanged. Latency was not measured.

| Option with less cost | Why it fails |
|---|---|
| One lock | It must equal the lock of 0.2.0 at each of two addresses, and neither address derives from the other |
| Both locks only for a while | Nothing on the ledger shows that the last copy on 0.2.0 is gone |
| A fixed choice of the note as the second lock | New income and concurrent payments change the choice |
| Two chained transactions with one lock each | Two fees and two blocks, and the pair shows in the timing |
