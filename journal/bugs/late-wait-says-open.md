# A wait that was far behind ended like an unpaid one

Found by a model that examined the waits which [a power loss](waits-miss-payments-after-a-power-loss.md) had made miss a payment.

**Cause.** A wait failed only if its last finished poll had. One whose streams were withheld, or whose fallback sync was still running, returned `open`.
No wait could say a final `unpaid`, because only the block of a complete sync makes an expiry final. The generator counted all of them as `unpaid`.

**Fix.** A wait tracks the time up to which it has read its shard without a gap. If that is over 10 epochs before its end, it fails as `stale`, or marks
a paid result as stale. The generator reports `missed_payment_causes`: `said_open`, `unminted` and `unknown`.

**Test.** `wait_that_ends_far_behind_does_not_call_its_invoice_open`. `wallet_changes_its_entry_gateway_only_once_while_all_are_late` had expected `open`.
A model that tested the first fix found that it ignored the tail tables: `wait_without_its_tail_tables_does_not_call_its_invoice_open`.
It also counted a sync without a fence: `sync_without_a_fence_does_not_make_a_wait_current`.

**Cost.** An unpaid wait on a shard that has stopped for 10 epochs now ends with an error. A wait that is less far behind still says `open`, with the outcome `wait`.
