# A shop missed payments to a retired till, and listed change as income

- Found by: a model that reviewed the wallet, and one that tested a shop's wallet.
- Symptom: a payment to a till that was retired over 8 days ago was missing without a warning. After another copy had spent it, a restored
  shop listed the change as income, also after `till rescan`.
- Cause: the shop stopped scanning with the till's key. Without the note it took its own transaction for another payer's, and a rescan
  deleted no entry.
- Fix: the shop never stops scanning for a till. `till rescan` remains for directories in which 0.2.0 has skipped blocks, and deletes
  income that it finds to be change.
- Test: `retired_till_issues_nothing_and_its_last_invoice_still_pays`, `rescan_removes_the_false_income_of_an_earlier_release`.
- Cost: a retired till keeps costing one trial decryption for every scanned output; not measured.
