# A light shop charged an order twice

- Found by: a model that reviewed the wallet; another reproduced it.
- Symptom: a restore or an older backup gave a paid order id a new invoice, which the customer paid: 25.00 for 12.50.
- Cause: the address had a random nonce, so no other device could connect the payment with the id.
- Fix: the nonce derives from the id and the terms (rule REQ-1). Every device recognizes the order's payments, and the customer's wallet
  refuses a second address of an order that it has paid. `request --id` syncs before it issues a new invoice.
- Test: `restore_and_backup_refuse_paid_order_id`, `invoices_of_two_devices_for_one_order_are_paid_once`.
- Cost: that sync. The id has 32 bits of the nonce, so after n sales a new id is wrongly refused with a probability of n / 2^32.
  Invoices of earlier releases still come back only from a backup.
