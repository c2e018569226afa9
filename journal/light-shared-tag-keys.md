# A light wallet gave one tag key to two payers

Found by models that reviewed and tested light wallets.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `address` printed one request until it was paid | It read the stored default | It issues a new one, still without a gateway | `generated_request_has_a_new_tag_key_or_is_linkable` |
| After 33 unpaid invoices, paying the newest did not end `linkable` | The next index had wrapped, and passed the free one last | A device takes an index that it never issued, if the gap has one | `request_is_linkable_only_while_no_index_is_free` |
| Two restored devices always issued the same first tag key | Both started in the middle of the gap | A random start: they collide in 1 of 8 standing requests, or 1 of 16 invoices | `restored_devices_start_at_different_indexes` |

**Open.** Devices share only the ledger, which shows no unpaid request, and each must find every request with 80 lookups. So 17
devices cannot issue distinct standing requests by any rule. Reserving an index on the ledger would cost a transaction, which a
view-only copy or an empty wallet cannot make. `restored_devices_issue_distinct_tag_keys` requires the collision. For the same reason, the request
after 16 unpaid ones repeats a key, also if `address` printed them (`standing_request_is_not_linkable_after_16_generated_ones`).

**Cost.** While no index is free, every `request` syncs, instead of one in 16 or 32. Not measured.

## Which reuse can be avoided

A request's holder can compute every lookup key of its tag key. A restore has only the mnemonic, and makes a fixed number of lookups for a
day without payments. So once more requests are unpaid than that number, two holders share a lookup key, or a restore misses a payment.

| Option | Verdict |
|---|---|
| Give a short invoice the next interval's indexes, which devices look up anyway | Built. 64 unpaid invoices in a row have distinct keys instead of 32, without another lookup |
| A series for each hour | Built for [tills](till-tags.md). It would add 800 lookups to a phone's daily sync |
| Keys that only the issuing device looks up | Rejected. Other devices and restores would show a wrong balance |
| 48 standing indexes | Rejected. A sync would show its payments once 16 indexes are used, instead of 48 |
| Refuse the 17th standing request | Rejected. Standing requests never expire, so a wallet whose 16 were discarded could get no wage until one of them is paid |
