# A wait missed a customer who had paid another device's invoice

- Found by: a model that tested 0.2.0; its script showed the regression in 0.4.0.
- Symptom: `request --wait` ended with `open` although the payment was settled.
- Cause: two devices give their next invoices one tag key, so the same payer's second payment has the counter 1. The wait of a new invoice
  had one slot, for the counter 0, and no final sync.
- Fix: the command syncs before it issues, so it skips the keys that were paid. For a key that is paid after that sync, the wait has a
  second slot.
- Test: `new_sale_sees_a_customer_who_has_paid_another_device`.
- Cost: 3,840 more bytes in each such wait, and twice its slots in the operators' passes. A third payment of one payer under one key still
  waits for the next sync.
- Later: the command [no longer syncs](request-downloads-the-tail.md), and only a wait that no sync follows
  [keeps the second slot](../wallet-cpu.md#the-second-slot).
