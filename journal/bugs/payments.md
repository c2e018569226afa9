# Bugs: payments and their ids

## A background sweep sometimes paid a needless fee

Found by CI: with `--sweep-above 8`, 11 notes were swept twice.

**Cause.** The fix for limits below 7 made each burst continue down to its random threshold, which can be half of the limit.

**Fix.** A burst ends at the limit, if that is below the inputs of one payment.

**Test.** `python_client_uses_the_http_api`, unchanged. It showed the fault only for some random thresholds.

**Cost.** None.

## The loser of two equal clear transfers got the winner's status

- Found by: models that fixed and tested equal clear transfers.
- Symptom: the loser's first lookup after 2 days said `paid`. Its repetition was refused once with `status: settled`.
- Cause: the wallet assumed that pruning removes signatures, but rule PRUNE-1 keeps every block with a transaction whole. The search for
  an equal payment ignored which transfers the directory had lost, and the comparison of signatures ran before the sync.
- Fix: the signature is compared at any age, and after a sync. A lost transfer refuses nothing.
- Test: `late_lookup_of_equal_clear_transfers_is_paid_on_one_copy`, `failed_equal_clear_transfer_refuses_no_repetition`,
  `repetition_of_equal_clear_transfers_is_refused_on_one_copy`.
- Cost: a late first lookup downloads one segment, and `send-clear` syncs once more while a transaction is pending; not measured.

## `send-clear` with a payroll's id paid on every repetition

- Found by: a model that tested the clients.
- Symptom: two runs of `send-clear --id 2027-01` made two transfers, although `--id` only continues one.
- Cause: the command accepted any id that has parts, and the planner looked only for part 0, which a payroll lacks.
- Fix: the check that refuses a payroll's id for a single payment covers clear transfers, even if every wage has failed.
- Test: `clear_transfer_with_the_id_of_a_payroll_is_refused`.
- Cost: one query; not measured.

## A dry run accepted the id of another payment

- Found by: a model that tested the clients.
- Symptom: `send --dry-run` with the id of another payment or of a payroll exited with 0 and quoted 0 transactions.
- Cause: the quote took any live part of the id for this payment.
- Fix: it runs the payment's own comparison with the history first.
- Test: `paid_id_with_other_memo_is_refused`.
- Cost: one database read.

## Two confirmed clear transfers made one

- Found by: two models that tested the wallet under load.
- Symptom: two copies ran the same `send-clear` within one block. Both printed `settled`, and the payee got one amount.
- Cause: a clear transfer has no random field, so both built one transaction, and each took it for its own.
- Fix: rule LOCK-8. The signature gets a hedged nonce, and the command reads the saved block to see whose signature it holds. The other
  copy pays with the next nonce. A random field would have needed a new block version.
- Test: `equal_clear_transfers_of_two_copies_are_two_transfers`, `signatures_with_other_entropy_differ_and_verify`.
- Cost: each clear transfer downloads one segment of whole blocks. If the losing command is interrupted, `send-clear --id` reports
  `failed` once, but `payment --id` reports the other copy's transfer, which has the same id.

## An id could be paid twice across the upgrade from 0.1.0

- Found by: a model that reviewed the wallet, by reading.
- Symptom: a copy whose gateway was behind could repeat an id that 0.1.0 had paid in one of its last blocks.
- Cause: payments of 0.1.0 spend no lock, so only the history prevents their repetition.
- Fix: a wallet spends a lock only under an anchor of block version 2. By rules TX-7 and BLOCK-5, its history then has every private payment
  of 0.1.0 that can ever be saved.
- Test: `payment_is_refused_until_the_wallet_has_a_block_of_version_2`.
- Cost: payments fail with `shard_not_upgraded` until the wallet has its shard's first block after that upgrade.

## A later payment took the id of a failed one

- Found by: a model that tested [the derived ids](payments.md#another-copy-repeated-a-pending-payment-without-an-id), which caused it.
- Symptom: a `send` without `--id` failed, and an equal one for another purchase got its id. Repeating the first then paid nothing.
- Cause: an id without a saved payment counted as free.
- Fix: rule LOCK-9. A directory never assigns an id that it has shown.
- Test: `equal_payment_does_not_take_the_id_of_a_failed_one`.
- Cost: one row for each such id, and [a further lock](payments.md#after-an-equal-failure-two-copies-both-paid-a-payment-without-an-id) in the next equal payment.

**What has no fix.** Another copy still takes the failed payment's id, so repeating that id then pays nothing. Copies share only the
ledger, which is the same whether the first payment is pending, has failed, or never existed. If it is pending, the other copy's equal
command is its repetition, and must count as paying its id: otherwise the first copy reports `failed`, and its user pays again. So it
counts as that in all three cases. A refusal would refuse every payment without an id.
`equal_payment_of_another_copy_does_not_take_the_id_of_a_failed_one` is expected to fail. Nothing is paid twice.

## A paid id with another memo was `settled`

- Found by: a model that tested a shop's wallet.
- Symptom: `POST /v1/payments` answered 200 for the key of "Rent January" with the memo "Rent February", and paid nothing.
- Cause: a repetition was compared by payee and amount only.
- Fix: the memo is compared too.
- Test: `paid_id_with_other_memo_is_refused`.
- Cost: none.

## The lookup of an interrupted clear transfer reported another copy's

- Found by: a model that tested the fix of equal clear transfers.
- Symptom: two copies built the same clear transfer, and the losing command was interrupted. Its `payment --id` said `paid`.
- Cause: only a paying call compared the block's signature with its own, and it did not store the result.
- Fix: lookups compare it too, and answer `unknown` until they can. The directory stores which transfers it has not made, and which
  transfer its call made instead, so the first printed id reports the retry.
- Test: `lookup_of_interrupted_equal_clear_transfer_is_not_paid`, `first_id_of_a_retried_clear_transfer_reports_the_retry`.
- Cost: the first lookup of an interrupted clear transfer downloads one segment. Pruning removes signatures after about 2 days; a
  transfer that is first looked up later counts as the directory's own.

## A killed `send` of 0.2.0 was paid again after the upgrade

- Found by: a model that tested clients.
- Symptom: the repetition without `--id` in the upgraded directory paid 20.00 for 10.00. A restored copy refused it.
- Cause: the migration took the result of every earlier payment for delivered.
- Fix: it takes none for delivered, because 0.2.0 did not record that.
- Test: `no_migrated_payment_counts_as_delivered`.
- Cost: within 24 hours of a payment that 0.2.0 made without `--id`, a deliberate equal one is refused once.

## Another copy repeated a killed payment without an id

- Found by: the model that fixed the repetition in one directory.
- Symptom: a killed command without `--id` paid again on another copy or after a restore.
- Cause: only the paying directory recorded that the result had not been shown.
- Fix: each directory records the results that it has shown. It refuses a command without `--id` if the newest equal payment is under
  24 hours old, has a generated id, and is not among them. The check repeats after a conflict.
- Not covered: a killed private payment that is still pending while the repetition spends other notes. A common lock would give every
  payment without an id the shape of a sweep. Equal clear transfers under one anchor remain two transfers (rule LOCK-8).
- Test: `killed_payment_without_id_is_refused_on_another_copy`, `payment_with_a_chosen_id_or_of_an_earlier_day_refuses_no_equal_one`.
- Cost: the ledger does not show whether a command was killed, so a deliberate equal payment on another copy is refused too, until it has
  an `--id` or the first result is shown. The check follows the proof. One row for each payment with a generated id.

## A killed payment without an id was paid again

- Found by: a model that reviewed the wallet; another reproduced it.
- Symptom: `send` and `send-clear` printed no id before SIGKILL, and the repeated command paid 25.00 for 12.50. After a timeout,
  `send-clear` advised an `--id` that it did not accept.
- Cause: the random id appeared only in the result, and nothing recorded that the result had not been shown.
- Fix: the id is printed before the payment is stored. `payment_calls` keeps the terms until the result is on stdout, and an equal command
  without `--id` is refused meanwhile. Continuing it silently would swallow a deliberate second payment. `send-clear --id` continues a
  transfer. It takes no chosen id, because the ledger could not show that to another copy.
- Test: `killed_payment_without_id_is_not_paid_again`, `id_of_clear_transfer_continues_it_on_any_copy`.
- Cost: two more database commits for each payment. The record is local, so a repetition without `--id` on another copy pays again.

## A failed sync was reported as an unknown payment

- Found by: a model that checked clients' records against the promises.
- Symptom: without gateways, `payment --id` said `unknown_payment` for an id that another copy had paid. `requests --id` had the same fault.
- Cause: the lookup's error replaced the sync's.
- Fix: the sync's failure is reported. A stale wallet answers `stale` instead of `unknown_payment`, and `wait` instead of `unpaid`, also over HTTP.
- Test: `lookup_after_failed_sync_reports_the_failure`.
- Cost: no final negative answer while the wallet's shard is down.

## A lookup said `unknown_payment` while a command was starting to pay

- Found by: a model that tested clients.
- Symptom: during the first sync of `payroll` or `send --all`, another process did not know the id, and the money then arrived.
- Cause: the call was recorded only after the plan or the quote. The HTTP API recorded it earlier, but only in memory.
- Fix: both commands and the API record the call in the database before anything else.
- Test: `other_process_gets_wait_before_the_first_sync_of_a_command`.
- Cost: one more database commit for each payment with a chosen id; not measured. `Wallet::begin_payment` is now asynchronous.

## After an equal failure, two copies both paid a payment without an id

- Found by: the model that fixed [the reuse of a failed payment's id](payments.md#a-later-payment-took-the-id-of-a-failed-one), which caused it.
- Symptom: a `send` without `--id` failed. An equal one was killed while pending, another copy repeated it, and both settled.
- Cause: the first directory skipped the id that it had shown. The other copy took that id, so the two shared no lock.
- Fix: rule LOCK-9. Every copy starts after the last id of the series with a saved payment. A payment that skips that id also spends its
  first lock. The skipped id stays payable with its second lock.
- Rejected: a lock of the terms in place of the id's lock, which would not conflict with a repetition of the id by 0.2.0.
- Tests: `pending_payment_after_an_equal_failure_conflicts_with_its_repetition`,
  `payments_after_equal_failures_refuse_their_repetitions_and_keep_the_failed_ids`.
- Not covered: a payment from exactly 7 notes has no input for the lock, and conflicts only by its notes. A sweep before it would
  refuse `--all` for lack of its fee. Neither is a payment after 64 consecutive equal failures.
- Cost: that one payment has the shape of a sweep, and equal payments of one directory can wait for each other. A copy that scanned it
  with an earlier release does not know that the lock is spent, so its repetition of the skipped id fails, without a fee. About 130
  more indexed queries for each reading of a series; not measured.

## Another copy repeated a pending payment without an id

- Found by: the model that fixed [the repetition of a saved one](payments.md#another-copy-repeated-a-killed-payment-without-an-id).
- Symptom: a `send` without `--id` was killed while pending, another copy repeated it from other notes, and both settled. So did a
  `send-clear` that was repeated under the same anchor.
- Cause: the lock derives from the id, which was random. The loser of two equal clear transfers paid again by itself.
- Fix: rule LOCK-9. The id derives from the terms and the earlier equal payments, so both copies spend one lock, in the shape of an
  ordinary payment. The loser is refused with `interrupted_payment`, or with `repeated_transfer` for a clear transfer.
- Rejected: a second lock, which needs the shape of a sweep; and a random id with a lock of its terms, which would not conflict with a
  repetition of that id by 0.2.0.
- Test: `pending_payment_without_id_conflicts_with_its_repetition`, `concurrent_equal_payments_of_one_directory_all_pay`,
  `pending_clear_transfer_refuses_its_repetition_under_the_same_anchor`.
- Cost: wallet schema 11, and two more database commits for such a payment; speed was not measured.
  Two deliberate equal payments at once on two copies need a repetition. A copy on 0.2.0 still draws random ids.

## A rescan failed a pending clear transfer

- Found by: a model that tested a shop's wallet.
- Symptom: after `till rescan`, a pending `send-clear` was `failed` and `unpaid`. It then settled, and its repetition paid twice.
- Cause: every replayed debit failed the holder of the clear nonce, whatever its nonce was.
- Fix: a debit fails a stored transaction only if it has used that transaction's nonce or a later one.
- Test: `rescan_keeps_clear_transfer_pending`.
- Cost: none.

## A stale wallet gave final answers

Found by a model that tested the clients, with a gateway that was cut off, and with 3 operators. It found the last row by reading.

| Symptom | Cause | Fix |
|---|---|---|
| A backup issued a paid id for a new sale, which then turned `paid` | The check of the id accepted any history | A stale wallet syncs, and refuses a new invoice with a chosen id if it is still stale |
| `unknown_request` for a paid order | The same | The lookup fails with `stale` |
| A light wallet's `--scan` copy said `unknown_payment` for a settled id | Every light wallet ignored its clock | It does so only for 10 epochs after 4 operators have answered a sync or a check |
| A light `serve` missed payments with `stale: false` | `stale` measured the cursor, which an invoice or a payment moves without reading | It measures the last complete sync or check |
| A light wallet's repeated `request --id` said `open` for a paid invoice | It synced only for an unknown id | It syncs for a stored one too |
| `till add` printed the key of a till that another copy had retired | It checked for staleness only before a transaction | It fails with `stale`, except with `--allow-delay` |

**Tests.** The light wallet's `staleness` module, and `stale_shop_calls_neither_an_order_new_nor_a_till_in_service`.

**Cost.** While its shard is stalled, or its clock is over 10 epochs ahead, a shop or a till needs `--new-sale` for a chosen id. Repeating a light
wallet's request takes a sync. Not measured.

**Still possible.** A gateway that is less than 10 epochs behind hides a payment of that time. No limit excludes it: gateways that
all lag by some time show the wallet exactly what a clock that is that far ahead does, and a payment from another shard can be in
transit, where no gateway of the shop's shard shows it, for 10 epochs too. The customer's wallet refuses to pay the order again.

## `serve --sweep-above` below 7 was never reached

- Found by: a model that read the wallet.
- Symptom: the wallet kept up to 7 notes, and synced for a sweep every 10 epochs.
- Cause: a burst always ended at 7 notes, and a sweep needed at least 5.
- Fix: a burst ends at its threshold if that is lower, and a sweep can merge as few as 2 notes.
- Test: `background_sweeps_reach_a_small_note_count`.
- Cost: the fees of the sweeps that the option asks for.

## A lookup said `unpaid` during an automatic retry

- Found by: a model that checked clients' records against the promises.
- Symptom: `payment --id` answered `unpaid` while `send` retried after a conflict with another device, and the payment then arrived.
- Cause: only the paying process knew that its call was running.
- Fix: each call holds a lease and a row of `payment_calls`, so every process answers `preparing`, also during its sweeps and waits.
- Test: `other_process_gets_wait_during_automatic_retry`.
- Cost: the commits of [killed-payment](payments.md#a-killed-payment-without-an-id-was-paid-again).

## `--all` reported an earlier payment as its own

- Found by: a model that tested a shop's wallet.
- Symptom: `--all` with the id of a fixed amount to the same payee answered `settled` and paid nothing.
- Cause: it took the amount of any live payment of its id.
- Fix: the directory stores the amount that it computed for `--all`. A paid id is accepted only with that amount, or if nothing is left to pay.
- Test: `paid_id_is_refused_for_whole_balance`.
- Cost: one database commit. After new income, another copy refuses the repetition with `payment_id_reused`.
