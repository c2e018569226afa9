# A light wallet's feed reported recovered money twice

- Found by: a model that reviewed the wallet. The model that fixed it found the second trigger.
- Symptom: a feed reported a `recovered` entry, and then the same money as a payment. That followed the payment of a skipped tag counter, or a
  background sync that read a head before the table of its input.
- Cause: a late hit replaced the `recovered` entry, although a reader may have seen that.
- Fix: the entry is added only by the device's own recovery, or when a complete sync has passed its head, and then never changes. A later hit adds
  nothing. Only keeping the entry, as the first attempt did, would have left the invoice of the second trigger unpaid.
- Tests: `late_hit_of_recovered_note_counts_once`, `feed_reports_a_payment_once_whose_head_a_background_sync_finds_first`.
- Open: the recovering device counts the late hit for no request. `recovering_device_lists_late_hit_as_a_payment` is expected to fail.
- Cost: a table in wallet schema 11. After a skipped counter is paid, a restore lists as a payment what older devices list as `recovered`.
