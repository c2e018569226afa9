# Open: unpaid requests of a light wallet can share a tag key

- **Tests,** both expected to fail: `standing_request_is_not_linkable_after_16_generated_ones` and `restored_devices_issue_distinct_tag_keys`.
  [The first attempts](light-wallets.md#which-reuse-can-be-avoided) have the smaller fixes.

**Why both stay.** Issuing a request changes nothing on the ledger. So a restore makes the same `L` lookups, whatever was issued, and must
find a first payment to any unpaid request among them. A request's holder can compute the lookup key that it will use. With more than `L`
unpaid requests, two holders have the same one. Two devices cannot avoid each other even below `L`: they have the same keys and the same
ledger, so their choices have one distribution over at most `L` keys, and collide with a probability of at least `1/L`.

A fix must break a premise. These options were assessed, and none was built:

| Option | Verdict |
|---|---|
| Raise a limit in the head's memo, as for payers' names | The 17th request then needs a saved transaction, and so a fee. A new member, who has the most unpaid requests, cannot pay one, nor can a view-only copy. Devices of 0.4.0 would miss the payments above their 16 indexes |
| A device number, from which each takes its own indexes | It needs the same transaction, or a member who numbers devices without a mistake |
| One key for the first payment to all requests | Every holder then sees the first payment of every other |
| Tags that a payer derives with its own randomness | The wallet cannot look them up, and must scan |
| Mark every request of a restored wallet as `linkable` | It passes the second test, and hides nothing |

A wallet that needs many unpaid standing requests can be a scan wallet, whose requests have no tag key.
