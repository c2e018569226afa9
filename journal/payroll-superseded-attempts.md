# Paid wages stayed `failed` or `unpaid`

- **Found by:** Three models that tested the shop, the record of requests and payroll files.
- **Symptom:** A completed payroll stayed `failed`, and its retried wages could not be disclosed. A refunded wage that was paid to
  a corrected address, or marked during the outage, stayed `unpaid`.
- **Cause:** The retry took a new `part_index`, and every reader but the matching still counted the old attempt. A refunded mark
  counted as a refund.
- **Fix:** `Store::list_wages` decides once what each wage has come to, for the matching, the lookup, the unpaid list and
  disclosures. A corrected address keeps its `part_index`, and an ambiguous correction is refused.
- **Tests:** `wages_that_failed_once_are_disclosable`, `superseded_failure_affects_no_status_or_disclosure`,
  `corrected_address_continues_the_refunded_wage`, `refunded_mark_completes_its_payroll`.
- **Cost:** A row whose address and amount both change is a new wage, so the refunded one stays listed until it is marked.
