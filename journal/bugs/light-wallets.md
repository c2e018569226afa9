# Bugs: light wallets

## Checks stayed on an entry gateway that was behind

Found by a model that tested light wallets. With the entry gateway cut off from the nodes, `request --wait` and `serve` missed
payments that the other 4 gateways had.

**Cause.** Only a sync compared its checkpoint with the heights that the peers attest.

**Fix.** Every manifest does (rule LIGHT-5).

**Test.** `checks_leave_entry_gateway_that_is_behind`.

**Cost.** A check fetches a second checkpoint if a peer is ahead of the entry gateway. Not measured.

## A paid light invoice of 0.2.0 was `open` after its recovery

- Found by: a model that tested the clients.
- Symptom: on a restored shop, `request --recover` returned a new `open` invoice, which the customer paid again.
- Cause: 0.2.0 gave the address a random nonce, so no payment matched the id, and a recovery without a match issued a new invoice.
- Fix: an invoice with a chosen id fails with `ambiguous_recovery` while a payment to such an address has its amount and memo, and belongs
  to no stored request. A recovery ignores the memo. The ledger holds nothing that tells the order from a new sale with its terms, so
  the caller says that with `--new-sale`.
- The first fix covered only `--recover`, because it could not tell an old address from a new one of an unknown id. A model that tested it
  found that a payment to `address` refused a recovery too. The last 2 bytes of a new address are now a keyed checksum of its 4 bytes of the id
  and of the terms, which the wallet verifies against the payment's amount and memo. A new MAC would have hidden the address from 0.2.0.
- Not covered: 6 in 65,536 old addresses pass that checksum (calculated). Without `--recover`, an old payment whose payer replaced the memo
  does not match. A new payment whose payer replaced the memo counts as an old one.
- Tests: `restore_refuses_paid_order_id_of_an_earlier_release`, `recovery_is_refused_while_an_unidentified_payment_has_its_amount`,
  `payments_to_other_ids_refuse_no_invoice_of_their_amount`.
- Cost: a copy that lacks the requests of 0.2.0 needs `--new-sale` to repeat their terms. Each other invoice with a chosen id reads all incoming
  payments; not measured.

A second model that tested the clients showed the same for a scan shop's invoice of 0.1.0. The check now covers the scan wallets whose mnemonic
has no profile, and their new addresses have the checksum too, in 10 bytes. Such a wallet cannot tell its addresses of 0.2.0
from those of 0.1.0. The test is `restore_refuses_paid_order_id_of_release_0_1_0`.

**What has no fix.** A restored shop holds a payment of 12.00 with the memo "Ana" to a random address, and is asked for an invoice of
12.00 with the memo "Order 17". Either Ana paid order 17 and replaced its memo, or she paid another sale and order 17 is new. The old
address encodes neither id nor terms, and the restore lacks the old requests, so the keys, the ledger and the command are the same in
both cases. A refusal would therefore hit every new order at a price that the shop ever charged before the upgrade, for good, and
0.2.0's programs pass no `--new-sale`. Only the caller knows that an order is old, and says so with `--recover`, which is refused.
`restore_refuses_order_of_an_earlier_release_that_was_paid_with_another_memo` stays an expected failure.

## Lookups filled a light wallet's server while its gateways were silent

- Found by: a model that tested the clients.
- Symptom: after 64 lookups of unknown ids, stored requests and the balance got 503 too.
- Cause: each such lookup held one of the 64 permits during its sync, which takes 315 epochs to fail, and failed syncs run one after another.
- Fix: requests that wait for a gateway hold at most 48 permits. The lookup of an order ends after 30 s of silence.
- Tests: `light_server_answers_beside_lookups_that_wait_for_gateways`, `lookup_of_an_unknown_order_ends_while_all_gateways_are_silent`.
- Cost: a light wallet's server creates 48 requests at once instead of 64.

## Open bugs of light wallets that need a faulty party

Models that reviewed the wallet found them by reading. Each test requires the failure. No fix was built.

| Bug | Test | Options considered |
|---|---|---|
| A payment that skips a tag counter is invisible until `recover` | `sync_finds_payment_that_skips_a_counter` | No fix is possible: a sync makes a bounded number of lookups, so a payer that ignores rule TAG-2 can always choose a tag outside them, and only a scan finds that. Looking one counter ahead would need 160 lookups in a first query of 128 |
| The device that recovers such a payment counts it for no request | `recovering_device_lists_late_hit_as_a_payment` | Replacing the `recovered` entry reported the money twice in the feed. Counting untagged notes by their address would let a payer test whether two requests are of one wallet (rule TAG-5) |
| Each day to which a shard dates a batch adds a query to every sync | `misdated_batches_add_no_query` | Skipping those tables would hide the heads and payments of an honest shard with a wrong clock. One table for all such days would still need 81 lookups for each day |

Cost: none, because nothing changed.

## A light shop charged an order twice

- Found by: a model that reviewed the wallet; another reproduced it.
- Symptom: a restore or an older backup gave a paid order id a new invoice, which the customer paid: 25.00 for 12.50.
- Cause: the address had a random nonce, so no other device could connect the payment with the id.
- Fix: the nonce derives from the id and the terms (rule REQ-1). Every device recognizes the order's payments, and the customer's wallet
  refuses a second address of an order that it has paid. `request --id` syncs before it issues a new invoice.
- Test: `restore_and_backup_refuse_paid_order_id`, `invoices_of_two_devices_for_one_order_are_paid_once`.
- Cost: that sync. The id has 32 bits of the nonce, so after n sales a new id is wrongly refused with a probability of n / 2^32.
  Invoices of earlier releases still come back only from a backup.

## A light wallet's payroll needed 4 operators

Found by a model that tested the clients. With 3 of 5 gateways, `send` worked, and `payroll` and `--dry-run` failed.

**Cause.** They start with a complete sync.

**Fix.** If its queries fail, the wallet scans the epochs since its last sync through one gateway, which is as exact.

A first version also limited the scan to one hour, which refused a quiet ledger for no gain.

**Limit.** A day at the expected volume has 1.8 GB. A payroll or a sweep scans that too, and ends the scan if a repeated sync succeeds. Every other command can run on a phone,
and still fails after 128 MiB. Planning without a sync was rejected: the head
would prevent a double payment, but the plan would call wages due that another device has paid.

**Tests.** `payroll_through_one_gateway_knows_new_income_and_other_devices`, `payroll_needs_one_gateway_a_day_after_the_last_sync`.
`payroll_needs_one_gateway_after_much_traffic` was an expected failure, and `long_scan_of_a_payroll_ends_when_the_operators_return` covers the repeated sync.
`sweep_needs_one_gateway_after_much_traffic` was one too. `chosen_id_needs_one_gateway_after_much_traffic` still is: a customer at a counter would wait for gigabytes.

**Cost.** That download, only while operators are missing.

## `recover` took tagged payments

Found by a model that tested light wallets. `recover` merged 15 correctly tagged wages, and `/v1/incoming` reported them twice.

**Cause.** It scanned up to a newer checkpoint than the sync before it had searched.

**Fix.** It takes its checkpoint first, then syncs, and scans only up to that checkpoint.

The same tester suspected that `recover` fails if its proving key takes over 5 epochs to download. It did, because it never planned
a sweep again. It now does, as `sweep` does.

**Tests.** `recovery_leaves_a_tagged_payment_that_is_minted_during_its_sync`, `recovery_outlasts_the_download_of_its_proving_key`.

**Cost.** One more sync for each `recover`. Not measured.

## A light wallet's feed reported recovered money twice

- Found by: a model that reviewed the wallet. The model that fixed it found the second trigger.
- Symptom: a feed reported a `recovered` entry, and then the same money as a payment. That followed the payment of a skipped tag counter, or a
  background sync that read a head before the table of its input.
- Cause: a late hit replaced the `recovered` entry, although a reader may have seen that.
- Fix: the entry is added only by the device's own recovery, or when a complete sync has passed its head, and then never changes. A later hit adds
  nothing. Only keeping the entry, as the first attempt did, would have left the invoice of the second trigger unpaid.
- Tests: `late_hit_of_recovered_note_counts_once`, `feed_reports_a_payment_once_whose_head_a_background_sync_finds_first`.
- Open: the recovering device counts the late hit for no request. `recovering_device_lists_late_hit_as_a_payment` is expected to fail.
- Cost: a table in wallet schema 11. After a skipped counter is paid, a restore lists as a payment what older devices list as `recovered`.

## A light wallet did not pay a refunded id again

Found by a model that tested light wallets. After `send --id rent --wait saved` was refunded, the same command reported `refunded`
without a new attempt.

**Cause.** The plan skipped the part, which was `saved` on this device. Only the wait after it found the refund.

**Fix.** Before a light wallet plans a repeated id, it syncs if one of its transactions is pending or undecided. That condition is the
same for every destination, unlike the status `saved`.

**Test.** `repeated_id_pays_again_after_a_refund_that_the_device_has_not_seen`.

**Cost.** One sync for such a repetition. Not measured.

## A light wallet's server issued an invoice for a paid id

- Found by: a model that read the server's code.
- Symptom: for up to 30 epochs after another device's invoice was paid, `POST /v1/requests` with its id returned an `open` invoice.
- Cause: only the `request` command synced first. The server relied on its checks, which look up few of another device's tags.
- Fix: both call `Wallet::sync_before_request`, which scans through one gateway if fewer than 4 operators answer.
- Test: the server's step of `light_wallet_is_exact_on_every_device`.
- Regression: a model that tested the fix measured 30 to 60 s for each invoice while 2 of 5 gateways hung, because the scan waited for the
  queries to time out. A wallet that keeps checking now starts it after 2 epochs, beside them
  (`polling_shop_checks_an_order_id_without_waiting_for_silent_operators`). The scan keeps its own gateway and timeout: with those of the failing
  queries, it took 17 to 20 epochs for some orders of the operators.
- Cost: a new invoice waits for a sync, which concurrent calls share, unless it has `new_sale`. Not measured.

## A light wallet's server called a settled payment unpaid

Found by a model that tested the clients. 20 epochs after another device had settled two ids, `GET /v1/payments/{id}` answered
`unpaid` and 404.

**Cause.** The server answered from its store, and its checks never read a head.

**Fix.** It syncs before it gives either answer, as the command `payment` does. If that fails, it answers `wait` or `stale`. A lookup
of a live payment causes no sync, which would otherwise show that the payment is cross-shard.

**Test.** `light_wallet_is_exact_on_every_device`, in `serve_invoice_and_payment`.

**Cost.** One sync for each such lookup. Not measured.

## A light wallet's server called a paid order unknown

- Found by: a model that tested the fixes of light wallets.
- Symptom: `GET /v1/requests/ID` gave `unknown_request` for up to 32 s after another device's invoice was paid.
- Cause: a check of a few tags keeps the wallet from being stale, but only a sync finds that payment.
- Fix: the server syncs before it calls an id unknown.
- Tests: `polling_copy_does_not_call_a_paid_order_unknown`, and `serve_invoice_and_payment` on a devnet.
- Cost: one sync for each lookup of an unknown id; not measured.

## A light wallet gave one tag key to two payers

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

### Which reuse can be avoided

A request's holder can compute every lookup key of its tag key. A restore has only the mnemonic, and makes a fixed number of lookups for a
day without payments. So once more requests are unpaid than that number, two holders share a lookup key, or a restore misses a payment.

| Option | Verdict |
|---|---|
| Give a short invoice the next interval's indexes, which devices look up anyway | Built. 64 unpaid invoices in a row have distinct keys instead of 32, without another lookup |
| A series for each hour | Built for [tills](../till-tags.md). It would add 800 lookups to a phone's daily sync |
| Keys that only the issuing device looks up | Rejected. Other devices and restores would show a wrong balance |
| 48 standing indexes | Rejected. A sync would show its payments once 16 indexes are used, instead of 48 |
| Refuse the 17th standing request | Rejected. Standing requests never expire, so a wallet whose 16 were discarded could get no wage until one of them is paid |

## A stopped shard was called misdated

- Found by: a model that tested the fix for tags of a wrong day.
- Symptom: from 300 epochs after midnight UTC, a light wallet of a shard that had stopped before it failed `address` and `request` with
  `shard_misdated`.
- Cause: the check took the shard's newest block for its current time.
- Fix: a shard that is more than 3 epochs behind with its mints has at least the time of both the root and the device. A standing request
  holds no date, and is no longer checked.
- Test: `shard_that_is_stopped_across_midnight_is_not_misdated`.
- Cost: none in requests or formats.

## A light wallet's sweep left two notes

Found by a model that tested light wallets, with 8 notes in a wallet that had never paid.

**Cause.** The sweep fixed its total at the value less one fee. The empty head took one of the 8 inputs, and after a second fee that
total was out of reach.

**Fix.** The total can shrink between rounds. The quote already counted the head, so nothing costs more than was quoted.

**Test.** `sweep_leaves_one_note_within_its_quote`.

## The size of a light sync showed a single payment

Found by a model that tested light wallets: paying the 25th open invoice added a query. An earlier test had shown that 3 to 8 note
rows need a larger query in up to 1% of cases.

**Cause.** A hit at index k adds k + 1 lookups, and the second round held 8. The query for 8 rows holds only 2 rows of one stripe.

**Fix.** The second round holds 128 lookups: the 80 that hits can add to the three series, and the next counters of each hit. Note
rows use the query for 32, in which 8 random rows do not fit with a calculated probability of 2 in 10^7.

**Not fixed.** A sync must download every payment, so any fixed size is exceeded by enough of them.

**Tests.** `few_payments_need_only_fixed_rounds`, `sync_has_spare_capacity_for_note_rows`.

**Cost.** One run of `shardnote-bench wallet --scan-epochs 0`, at a load average of about 260: a day's background sync takes 1.05 MB
instead of 563 KB, just above the design target of 1 MB, and 0.48 core-seconds of the operators instead of 0.15. The earlier figures
are those of the manual, from another run.

## A light wallet missed payments after wrong dates

Found by a model that reviewed the wallet, and reproduced by another. An invoice was issued while its shard was 10 days ahead. Its
payer saw `settled`, and no device of the payee saw the 12.50.

**Cause.** The day of a tag decides which indexes a payee looks up. That invoice lay in an interval that no device looked up. A tag of
a misdated shard can likewise use an index that only the hits of a table that is read later allow.

**Fix.** Rule TAG-3. A payer refuses an invoice whose interval is not looked up on its anchor's day. Payer and issuer refuse a day that
both the root's clock and the device's contradict. An earlier attempt put the day into the request, which 0.2.0 cannot parse.

A payer of 0.2.0 makes neither check, and no light payer notices a date that its shard and the root share. So the tables of a manifest
now take turns: every table gets its first query before any gets its second, which holds the indexes that the hits of all have added.

**Still possible.** The two tables can be in different manifests. Reading a manifest again whenever a later one adds indexes would
show operators every payment. A payer of 0.2.0 also pays an invoice that was issued while the root was days ahead. `recover` finds
such payments.

**Tests.** `payer_refuses_invoice_that_was_issued_under_a_future_date`, `no_tag_or_invoice_has_the_day_of_a_misdated_shard`,
`restore_finds_backdated_tag_of_an_index_that_a_later_day_allows`.
`restore_finds_backdated_tag_of_an_index_that_a_later_manifest_allows` requires the remaining failure.

**Cost.** Members of a misdated shard cannot pay light wallets until its clocks are corrected. No format changes. A sync of several
days with many payments looks up more indexes in the earlier ones; not measured.

## A light wallet's wait and checks missed settled payments

Found by a model that tested light wallets. `request --wait` exited with 1 and `stale: false` for an invoice that was paid before its
table page left the window, or under a counter above 0. The model that fixed it reproduced two more cases in `watch` and `serve`: a
payment that left the window while the home shard could not mint, and a burst of 60 payments, of which 31 checks showed 31.

**Cause.** A check looks up a few tags in the last 30 epochs. A wait ran nothing else, and `watch` synced only every 300 epochs.

**Fix.** A wait starts and ends with a complete sync, and its checks rotate through all counters. If the final sync fails, the result
is an error or `stale`. Every polling wallet syncs each 30 epochs. A sync that starts when the checks are saturated would be cheaper,
but its time would show the gateway when the wallet was paid.

**Tests.** `crates/light-wallet/tests/light_wallet/waiting.rs`.

**Cost.** Two syncs for each wait, and ten times as many in `watch` and `serve`. Traffic and gateway load were not measured.

## A light wallet's waits overran while all gateways were silent

Found by a model that tested the clients. With all gateways paused, `--timeout 20` and `--wait 10` had no effect.

**Cause.** The waits checked their time only between calls. One call tries 5 gateways for 3 epochs each, and then for 30 each in case
the link is slow.

**Fix.** `Context::await_with_deadline` ends a call after its deadline once no gateway has sent a byte for 30 s. A fixed limit would
have ended the syncs of a slow link too.

**Tests.** `waits_end_while_all_gateways_are_silent`, `wait_on_a_slow_link_outlasts_its_duration`.

**Cost.** Past its deadline, a wallet on a slow link whose first gateway is silent no longer tries the next one.

Another model then saw `send --timeout 10` take 61 s: the submission and the wait each allowed 30 s of silence. The timeout of a single
payment now counts from its submission (`steps_of_a_payment_share_one_period_of_silence`), so a slow submission shortens the wait.
A payroll took 62 s likewise, or 165 s if the gateways fell silent before its first request, which had no deadline. That request has one
now, and the wait for payouts counts from the round's last submission (`steps_of_a_payroll_share_one_period_of_silence`). The wait for a
sweep still has its own timeout.

Each step still had its own timeout, so a payroll of many rounds could take many times `--timeout`. One deadline now surrounds the plan
and the run, without the prompt between them (`timeout_limits_the_plan_and_all_rounds_together`). It ends a slow link too, because the
user asked for it. Without the option there is no such deadline, since the duration grows with the file.

## A payer's memo made another sale "already paid"

- Found by: a model that tested the clients.
- Symptom: two devices of a light shop issued one id for two sales of one price. A customer passed the same `--memo` for both, and the
  second failed with `invoice_already_paid`. Conversely, a `--memo` let a payer pay an order's second address, whose first is of 95183a9.
- Cause: rule REQ-1 compared the payer's memo, where only the invoice's identifies the order.
- Fix: a single payment is `invoice_already_paid` if the invoice's own memo matches. If only the payer's does, the error is
  `ambiguous_invoice`, and another memo pays it. Paying it at once would pay an order with two tags twice: the history holds only the
  payer's memo, and only the payee can verify the terms in a tag, so the two cases look the same.
- Not covered: a payroll compares the memos of its rows, and still refuses such a row as paid.
- Tests: `payers_memo_does_not_make_another_sale_paid`, `payers_memo_does_not_pay_an_order_with_a_legacy_tag_again`.
- Cost: a new error code, and two more queries of the history for each invoice; not measured.

## A restore started too late after backdated blocks

Found by a model that reviewed the wallet, and reproduced by another. After a shard's clocks had been 4 days behind, a restore showed
0.00 of 100.00.

**Cause.** A binary search over timestamps located the first day, and ended in the backdated blocks. Operators likewise took the first
page that ends on that day, even a backdated one.

**Fix.** The search runs on the root, and also requires the active time, which never decreases, to be before the day. A shard block
then counts as earlier only if it has minted no later epoch. A new wallet's first day is at most that of the active time, so no wrong
date on any chain can move its scan's start past its creation. Operators take the first page of any day from that one
to that of their newest page, or to 8 days after the later of that one and the day that the epochs since the first page have reached.

Active time alone, as an earlier attempt had it, starts too late for the mnemonics of 0.2.0 once the root has been down for a day.

**Still possible.** The root itself must be backdated for each. A mnemonic of 0.2.0 or a till key starts too late if those blocks are
within the root's total downtime of its first day. Only reading every header would exclude that: a binary search cannot tell such
a block from a true one of that day. Starting before the root's first correction would lengthen every later restore without limit.
`restore_of_an_earlier_release_starts_before_backdated_blocks_of_the_root` requires the failure. A restore by queries starts too late while
the newest page is itself backdated by more than 8 days, and the root was down that long or the first page is backdated too. That ledger
equals one whose pages were dated ahead and then corrected, which must not lengthen every new wallet's first sync.

**Tests.** `restore_starts_before_backdated_blocks_of_its_shard`, `restore_starts_before_backdated_blocks_of_all_chains`,
`a_backdated_page_does_not_shorten_a_restore`, `a_backdated_newest_page_does_not_hide_the_days_on_which_the_root_ran`.

**Cost.** A second binary search. A new wallet's restore, and a new light wallet's first sync, start earlier by the root's total
downtime. After a date in the future has come, restores with an earlier first day start at the first page that had it. Not measured.

## A recovered payment counted for its request on one device only

`recover` credited the note locally, and the merging transaction showed other devices only a sum. Dropping the credit would have made
every device call a paid invoice unpaid. A credited note now has its own transaction, with two zero-value outputs that describe it, and the
recovering device reads the credit from there like any other. That costs one fee for each such note instead of one for 7.
