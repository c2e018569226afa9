# Bugs: invoices and tills

## A dry run accepted an expired invoice

- Found by: a model that tested the clients.
- Symptom: `send --dry-run` priced an invoice that `send` refused as `request_expired`.
- Cause: only the assignment of tags checked a single payment's expiry.
- Fix: the quote makes the same check, unless the id has paid already.
- Test: `quote_refuses_an_expired_invoice_unless_it_is_paid`.
- Cost: one read of the cursor; not measured.

## A second device called a paid invoice expired

- Found by: a model that checked clients' records against the promises.
- Symptom: a light wallet's second device answered a settled id with `request_expired`, "ask for a new one".
- Cause: a light wallet pays without a sync, and checked the expiry against a history that lacked the payment.
- Fix: an expiry starts a complete sync before it is reported, as a lack of funds does.
- Test: `second_device_reports_payment_of_expired_request`.
- Cost: one sync before that refusal.

## A payment to `address --new` made a shop of 0.1.0 refuse new orders

- Found by: a model that tested the fixes of light wallets.
- Symptom: `request --id` failed with `ambiguous_recovery` for that payment's amount, and without an amount.
- Cause: the address was random, like that of an invoice of 0.1.0.
- Fix: it has the checksum of a standing request. Addresses of earlier programs still look random.
- Test: `restore_refuses_paid_order_id_of_release_0_1_0`.
- Cost: a scan wallet's generated address has 48 random bits instead of 128, and the public checksum of a request's address.

## An invoice expired before it could be paid while the root and its shard were stalled

- Found by: a model that read the wallet.
- Symptom: the lifetime of a new invoice counted from the start of the stall.
- Cause: during a stall of the shard, the lifetime counted from the root's time, which had stopped too.
- Fix: a stale scan wallet or till counts it from its own clock. A phone's clock is often ahead, so a light wallet does that only if
  no block arrives within 2 epochs, and only as far as its tags allow.
- Tests: `invoice_has_its_whole_lifetime_while_the_root_is_stalled_too`,
  `invoice_has_its_whole_lifetime_while_the_root_and_the_shard_are_stalled`, `clock_that_is_ahead_does_not_lengthen_an_invoice`.
- Cost: with a clock that is ahead, an invoice stays payable, and so `wait`, for that much longer; in a light wallet only during a stall.
  A light wallet whose clock is over 10 epochs ahead takes 2 epochs and one request more for `--expires-in`.

## Two copies paid one invoice under different ids

- Found by: a model that reviewed the wallet; another reproduced it.
- Symptom: one copy's payment stayed pending, the other paid the invoice from another note, and a sync of the first made it `overpaid`.
- Cause: the lock on the ledger derived from the payment id, and the invoice's lock was local.
- Fix: rule LOCK-7. A payment under a chosen id also spends the lock of the invoice's default id.
- Test: `two_copies_pay_invoice_once_under_different_ids`, `refunded_invoice_is_paid_again_under_another_id`.
- Cost: such a payment has 3 inputs or more, so it takes the shape of a sweep, with a slower proof, and spends up to 6 notes. A payout
  has no input to spare, so an invoice in a payroll is still checked only against the history.

## A copy on 0.2.0 and an upgraded copy both paid one invoice

- Found by: the model that fixed [orders with two addresses](invoices.md#overlapping-payments-to-two-addresses-of-one-order-both-settled), which caused it.
- Symptom: both copies paid one invoice at once from different notes, and the shop got 24 for 12.
- Cause: under the default id, the order's lock replaced the id's lock, which is the only one that 0.2.0 spends.
- Fix: rule LOCK-7. Every invoice payment of a scan wallet spends both locks. The exception after an upgrade is gone.
- Test: `restored_copy_conflicts_with_a_pending_payment_of_an_earlier_release`.
- Cost: such a payment has the shape of a sweep, as one under a chosen id already had. An observer can tell it from a payment to an
  address out of one note, but not from a sweep or a payment out of several notes. It needs the 43 MB key and the slower proof, and
  shares the 64 bulk transactions of a block with payouts. Light wallets are unchanged. Latency was not measured.

| Option with less cost | Why it fails |
|---|---|
| One lock | It must equal the lock of 0.2.0 at each of two addresses, and neither address derives from the other |
| Both locks only for a while | Nothing on the ledger shows that the last copy on 0.2.0 is gone |
| A fixed choice of the note as the second lock | New income and concurrent payments change the choice |
| Two chained transactions with one lock each | Two fees and two blocks, and the pair shows in the timing |

## The money of an old request paid a new sale

- Found by: a model that tested the fixes of invoices.
- Symptom: a paid invoice of 0.2.0, or another copy's paid standing request, made a new sale with the same id `paid`.
- Cause: both had the address that derives from the id alone, and an invoice counted every payment to that address.
- Fix: a standing request's address also derives from its kind. A payment to the address of 0.2.0 counts only with the invoice's amount
  and memo. With another memo, or for an invoice without an amount, the wallet cannot tell: the outcome stays `wait`, and repeating the
  request is refused with the payment's amount and time until `--recover` confirms it.
- Test: `invoice_of_an_earlier_release_does_not_pay_a_sale_of_another_amount`, `standing_request_of_another_copy_does_not_pay_an_invoice`,
  `payment_with_another_memo_to_an_old_address_is_neither_paid_nor_unpaid`.
- Cost: an invoice of 0.2.0 that received only other amounts cannot be recovered on another copy. Its unpaid standing request gets
  another address there, and counts the payments to both.

## A customer could not pay an open invoice whose id had another memo

- Found by: a model that tested the fixes of invoices.
- Symptom: two copies of a scan shop issued one id and amount with different memos. After paying one, the customer got
  `invoice_already_paid` for the other, which stayed `open`.
- Cause: the shop took them for two sales. The customer could not tell them from one order's addresses before and after the upgrade.
- Fix: rule REQ-1. A scan wallet's address that encodes terms has a public checksum, and two such addresses are two sales.
- Test: `invoices_of_one_id_with_other_memos_are_both_payable`.
- Cost: the terms have 48 bits of the address instead of 80, and the holder of an address can tell that it is a request's.

## An order that commit 95183a9 issued was `unpaid`, or paid twice

- Found by: a model that tested the fixes of light wallets.
- Symptom: an upgraded copy called the paid order `unpaid`, and `--recover` gave `request_id_reused`. A customer paid both URIs of a light shop.
- Cause: the checksum that tells new addresses from random ones replaced the derivation of an order's terms.
- Fix: a payee accepts both derivations. A payer pays two light addresses with the same 4 bytes of the id once for each amount and memo.
  Issuing the old order tag again would have removed the checksum, and every light shop with two devices would refuse repeated prices.
- Not covered, by reading: both URIs of a light shop can be paid by a payer of 95183a9, by one who replaces the first one's memo, or by two
  copies of a payer at once. The shop then shows `overpaid`. Without its id, an address of 95183a9 looks random, so a copy that lacks
  its request refuses a new id with the same terms as `ambiguous_recovery`, unless it has `--new-sale`:
  `payment_to_a_legacy_tag_refuses_no_other_id` is expected to fail. No fix is possible: all 6 bytes are a keyed hash of the unknown id,
  and accepting them would accept the random ones of 0.2.0, whose paid orders could then be charged again.
- Tests: `legacy_diversifiers_match_recorded_requests`, `order_with_a_legacy_address_is_recognized_and_paid_once`,
  `order_with_a_legacy_tag_is_recognized_and_paid_once`.
- Cost: two more hashes for each comparison; not measured. A payer refuses a light shop's second sale with the same id, amount and memo.

## An order was paid twice if one copy passed an empty memo

- Found by: a model that tested the fixes of payments.
- Symptom: a shop and its backup issued one order, without a memo and with `--memo ""`. A customer paid both, and neither showed an overpayment.
- Cause: the address encoded a missing and an empty memo as different terms, which a payer takes for two sales.
- Fix: an empty memo is encoded as a missing one. A payee accepts both encodings in an address of a build before 0.3.0.
- Test: `empty_memo_derives_the_same_address_as_no_memo`.
- Cost: two more hashes for each comparison; not measured.

A model that tested the clients then saw one directory refuse such a repetition with `request_id_reused`, because it compared the stored
memo exactly. It now returns the stored request, at no cost: `request_with_an_empty_memo_repeats_one_without_a_memo`.

## Overlapping payments to two addresses of one order both settled

- Found by: a model that tested the fixes of invoices.
- Symptom: an order had two addresses, from two devices of a light shop or from both sides of an upgrade. A customer's overlapping
  payments both settled. A payment to the address that a copy had not issued had no `request_id` there. A copy that had scanned a refunded
  invoice payment with 0.2.0 could not pay that invoice after its upgrade.
- Cause: the local reservation and the ledger's lock derived from the whole address, and the history joined on it. The lock's sequence
  came from a table that 0.2.0 does not fill.
- Fix: reservation, lock (rule LOCK-7) and a payroll's check for repeated invoices derive from the order. The sequence counts the
  order's saved payments in the history. The history and an invoice's status attribute a payment with the same function.
- Rejected: spending the order's lock besides that of the default id. Every invoice payment would have had the shape of a sweep, which is
  public, slower to prove, and limited to 64 in a block. So the order's lock replaces the other, except for one anchor window after a
  directory's upgrade, when another copy's transaction of 0.2.0 can be pending.
- Test: `overlapping_payments_to_two_addresses_of_one_order_pay_once`, `payment_to_another_address_of_the_order_has_its_request_id`,
  `copy_that_an_earlier_release_has_synced_pays_a_refunded_invoice`, `payroll_with_two_addresses_of_one_order_is_refused`,
  `upgraded_copy_conflicts_with_a_pending_payment_of_an_earlier_release`, and the model `outcomes_agree_with_what_the_shop_holds`.
- Cost: a copy that stays on 0.2.0 shares no lock with an upgraded copy for an invoice's default id. If both pay at once from different
  notes, both payments settle, so all copies must be upgraded together. A page of a light wallet's history can read all requests. Speed
  was not measured.

[A later fix](invoices.md#a-copy-on-020-and-an-upgraded-copy-both-paid-one-invoice) reversed that choice: every payment now spends both locks.

## An `unpaid` order is paid through another copy's invoice

- Found by: a model that tested the clients.
- Symptom: a second copy repeats an open order with `--expires-in`, so its invoice expires later. The first copy says `unpaid`, and then `paid`.
- Cause: an order does not include its expiry, and each copy derives `unpaid` from the expiry that it has issued.
- Not fixed. Issuing an invoice writes nothing to the ledger, so the first copy sees the same whether or not a second invoice exists.
  It could only never say `unpaid`, or make the expiry part of the order, with which a customer would pay both invoices.
  Copies that issue an order with one `--expires-at-ms` agree.
- Since 0.4.0 the first copy says `paid_late` (rule REQ-4), which tells the cashier to refund the order if it took cash.
- Test: `unpaid_order_is_paid_late_through_a_later_invoice_of_another_copy`.
- First definition of late: the date of the payment is more than `anchor_window` after the date of expiry. It was wrong in both directions.
  After all clocks had gone back, an `unpaid` invoice turned `paid`. A scan wallet dates a payment by its mint, so an outage of the shop's shard made a
  punctual payment `paid_late`.
- Now: the ledger time of the block that saved the payment, against the bound from which `unpaid` derives. Both kinds of wallet know that time.
  The time of the seal would be exact to `refund_timeout`, but no table holds it, and the extra payments that count as late are those of another invoice anyway.
- Tests: `payment_is_late_after_all_clocks_have_gone_back`, `payment_that_an_outage_delays_is_not_late`.

## An invoice that had received nothing was "already paid"

- Found by: a model that tested clients.
- Symptom: `send` said `invoice_already_paid` on every repetition after a refund that the wallet had not synced, and after `mark-paid`.
- Cause: the check ran before any sync, and counted a mark, which has no value, as a payment.
- Fix: an unsettled payment of the invoice is refreshed first, as one of the same id is. A mark does not count.
- Test: `refund_since_the_last_sync_leaves_an_invoice_payable`, `mark_is_no_payment_of_its_invoice`.
- Cost: one more sync while the invoice has an unsettled payment, which shows the gateway a repetition; not measured.

## A shop missed payments to a retired till, and listed change as income

- Found by: a model that reviewed the wallet, and one that tested a shop's wallet.
- Symptom: a payment to a till that was retired over 8 days ago was missing without a warning. After another copy had spent it, a restored
  shop listed the change as income, also after `till rescan`.
- Cause: the shop stopped scanning with the till's key. Without the note it took its own transaction for another payer's, and a rescan
  deleted no entry.
- Fix: the shop never stops scanning for a till. `till rescan` remains for directories in which 0.2.0 has skipped blocks, and deletes
  income that it finds to be change.
- Test: `retired_till_issues_nothing_and_its_last_invoice_still_pays`, `rescan_removes_the_false_income_of_an_earlier_release`.
- Cost: a retired till keeps costing one trial decryption for every scanned output; not measured.

## A new sale was `paid` by an old sale's money

- Found by: a model that reviewed the wallet; another reproduced it.
- Symptom: a replaced till issued a used order id for 9.00, and reported `paid` because the earlier sale had received 12.50.
- Cause: the address derived from the id alone, and creating an invoice could not be told from getting one back.
- Fix: the address also derives from the amount and the memo. A copy that lacks an invoice refuses its paid id, with the amount and the
  time, unless the caller passes `--recover`.
- Test: `restored_shop_refuses_paid_order_id`, `payment_of_other_terms_does_not_pay_invoice_with_same_id`.
- Cost: a program that gets paid invoices back after a restore must pass `recover`. Two copies that issue the same id, amount and memo
  before either sees a payment have issued one order.

## A stale wallet recovered a paid order as `open`

- Found by: a model that tested the fixes of light wallets.
- Symptom: `request --recover` issued an invoice for an id whose payment the wallet had not read.
- Cause: a recovery synced, but accepted a sync that ended at an old block.
- Fix: if it finds no payment of an id that it lacks, a stale wallet fails with `stale`.
- Test: `stale_copy_recovers_only_an_order_whose_payment_it_has`.
- Cost: an unpaid order cannot be recovered while the shard is stalled.

## An invoice was issued expired, and a failed payment had a fee

- Found by: a model that tested a shop's wallet.
- Symptom: while its shard was stalled, a till issued an `open` invoice whose expiry had passed. A `failed` entry had a fee of 0.01.
- Cause: a lifetime counted from the shard's last block. A failure kept the fee of the pending entry.
- Fix: in a stale wallet, a lifetime counts from the time that both the root and the local clock have reached, so one wrong clock
  cannot extend it. A failure sets the fee to 0, and the migration corrects stored entries.
- Not covered: if the root is stalled too, the wallet cannot tell the stall from a wrong local clock. The invoice then has `stale: true`,
  and can expire before anyone can pay it.
- Test: `invoice_of_a_stalled_shard_has_its_whole_lifetime`, `failed_payment_has_no_fee`.
- Cost: none known.

## An `unpaid` invoice turned `paid` after a correction of the root

**Found** by a model that reviewed the code. Another reproduced it on real processes, with a root that booted 300 s behind, and with
one that was 30 epochs ahead and was then corrected. The shop had taken cash meanwhile, so the customer paid twice.

**Cause.** Rule MASK-2 compared a batch only with the seal's own timestamp, so a correction made old batches acceptable again. A wallet
also trusted a root that was ahead as soon as its own shard had passed the anchor window.

**Fix.** Rule MASK-4: the root keeps its old clock for each shard until that shard has minted the correction. A lasting maximum would
refund everything for a year after a clock error of a year, and a shard's timestamps cannot tell which batches precede the correction.
A wallet needs both its shard and the root to be `refund_timeout` past the anchor window.

The rule needs block version 3. The root switches to it with its first correction, so histories of earlier releases execute as before,
and their programs can read a network that has had none.

A first version refused a correction of version 2 during certification. A model that tested it stopped a root of 5 old and 5 new nodes for
good: the old ones had voted to finalize the block. Nodes now withhold only the notarize vote.

**Tests.** `a_correction_of_the_root_does_not_revive_an_expired_batch`, `a_correction_without_rule_mask_4_loses_only_the_notarize_vote`,
`unpaid_invoice_stays_unpaid_after_a_correction_of_the_root` and `root_that_is_ahead_does_not_make_an_invoice_unpaid_early`.

**Cost.** Release 0.2.0 cannot read the root's blocks from its first correction on. After a correction of more than 10 epochs, transfers are
refunded for about 2 more epochs.

### If the customer's shard goes back too

A test then showed a light wallet paying the `unpaid` invoice. A scan wallet refuses, because the shard is stale by its clock. A light wallet
ignored its clock, and now refuses with `stale` an invoice whose outcome is final by that clock
(`unpaid_invoice_is_not_paid_when_all_chains_go_back`). The cost: a phone whose clock is more than 130 epochs past an invoice's expiry
needs `--allow-delay` to pay it.

An expiry is a time, so no fix is possible if the customer's clock goes back as well: the payer then sees what it would see after a correction of
clocks that were ahead. `unpaid_invoice_is_not_paid_when_the_payers_clock_goes_back_too` requires that failure.
