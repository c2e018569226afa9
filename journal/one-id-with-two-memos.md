# A customer could not pay an open invoice whose id had another memo

- Found by: a model that tested the fixes of invoices.
- Symptom: two copies of a scan shop issued one id and amount with different memos. After paying one, the customer got
  `invoice_already_paid` for the other, which stayed `open`.
- Cause: the shop took them for two sales. The customer could not tell them from one order's addresses before and after the upgrade.
- Fix: rule REQ-1. A scan wallet's address that encodes terms has a public checksum, and two such addresses are two sales.
- Test: `invoices_of_one_id_with_other_memos_are_both_payable`.
- Cost: the terms have 48 bits of the address instead of 80, and the holder of an address can tell that it is a request's.
