# Bugs: payrolls

## A payroll and another copy paid one invoice

- Found by: a model that reviewed the fixes of invoices.
- Symptom: one copy's payout was pending while another copy paid one of its invoices from another note. Both settled.
- Cause: a payout's two inputs are its note and its lane's lock, so it could not spend the invoice's lock.
- Fix: a scan wallet's payroll pays each invoice in its own transaction, which has both locks. A call of the library that combines an
  invoice with other outputs is refused with `invoice_in_payout`.
- Test: `two_copies_pay_invoice_once_with_a_payout`, `payroll_with_invoices_costs_its_quote`,
  `transaction_with_an_invoice_and_another_payee_is_refused`.
- Cost: one fee and one proof of the sweep shape for each invoice in a payroll, which also shows their number. Rows with addresses or
  standing requests are unchanged. Speed was not measured.

## Two copies paid two versions of a file without an id

Found by a model that read the payroll code. Two copies ran different versions of a file without `--id` at once. One lost the race for
a note, planned again, and paid the same workers.

**Cause.** The derived ids differ, and only the start of a run compared its rows with other payrolls.

**Fix.** Each round makes the comparison, in the database transaction that plans it. Two payouts that spend different notes in the same
moment still share no lock: a payout has no input left for one.

**Test.** `concurrent_files_without_an_id_pay_a_worker_once`.

**Cost.** One indexed query for each due row in each round of a payroll without an id; not measured.

## Wages that were paid during the confirmation were paid again

Found by a model that tested the clients. While `payroll` waited at its prompt, another copy paid a newer version of the file without
`--id`. The worker got 3,600.00 for 1,800.00.

**Cause.** Only the plan compared the rows with other payrolls.

**Fix.** The plan and the run both call `check_earlier_payments`. Two different files without `--id` that run at the same moment can
still both pay, because their ids share no lock.

**Test.** `wages_that_another_copy_pays_during_the_confirmation_are_not_paid_again`.

**Cost.** The comparison with the history runs twice; not measured.

## A payroll was `unpaid` while another copy paid it

Found by a model that tested clients. A copy whose run had been killed said `incomplete` while another copy paid the rest.

**Cause.** Only a copy that had never run the payroll allowed for a run elsewhere.

**Fix.** A directory records the wages that it builds. While a wage is unsent or failed, any other wage within the anchor window gives
`preparing`. A copy cannot know of a run that has not saved a wage yet.

**Test.** `copy_with_an_interrupted_run_waits_while_another_copy_pays`.

Another copy's retry of a refunded wage counts alike (`copy_waits_while_another_one_pays_refunded_wages_again`). A wallet of 0.2.0 does
not know who built its wages, so `payrolls_of_schema_version_8_have_their_true_state` now expects `preparing`.

**Cost.** One row of 32 bytes for each wage, in wallet schema 10.

## A new worker's equal wage absorbed a refunded one

Found by a model that tested the payroll fixes. A refunded row was removed and another worker was added with the same amount. The
refunded wage was no longer listed, could not be marked, and was paid again when its row came back. Conversely, a row whose address and
amount both changed left its old wage listed.

**Cause.** The last matching pass took an equal amount for a corrected address. The ledger cannot tell the two apart.

**Fix.** The amount alone decides nothing. The reader reports the columns that name a worker, the wallet stores them for each accepted row
(schema 10), and a new row continues the refunded wage of the same worker and amount. Any other new row that could be the wage refuses the file
until the clerk passes `--correction` or `--keep-refunded`. Only a row with another name and another amount counts as new without a
question. A first version matched by name alone, and a model that tested it lost a wage to a namesake.

**Test.** `new_worker_with_the_same_amount_leaves_a_refunded_wage_listed`,
`refunded_wage_with_a_new_address_and_amount_is_no_longer_listed`. Both were expected failures. Also
`worker_with_the_same_name_leaves_a_refunded_wage_listed`.

**Cost.** One row in the database for each named wage. A corrected address needs an option in a file without names, in the HTTP API,
and in a directory that did not run the payroll.

## A refusal advised paying a payroll twice

Found by a model that tested the clients. A file without `--id` that had a refunded wage could not be repeated after a later payroll.
The error advised a new id, which paid the other workers again.

**Cause.** Every due row was tested for being a correction, also one that this id had already attempted.

**Fix.** A refunded row belongs to its payroll, and is checked only for a replacement.

The refusal of a partly paid file names its own id.

**Test.** `refunded_wage_of_a_derived_id_is_repaid_after_a_later_payroll`.

**Cost.** None.

## A payroll with equal sums exceeded its quote

- Found by: a model that tested the clients.
- Symptom: 465 wages of two pay grades cost one more fee than quoted. With exactly the quoted funds, 15 were paid.
- Cause: a note funds the first payout of its cost. If that was not the payout that it was split for, all later groups shifted, and the
  saved splits' notes matched none of them.
- Fix: each level is sorted by cost before it is grouped, so nodes of one cost are interchangeable.
- Test: `equal_costs_add_no_transaction`.
- Not covered: a payout whose cost equals that of a split can still take the split's note.
- Cost: a payroll of over 15 payouts that an earlier release left between two splits is merged and split again, at newly quoted fees.

## A failed payment made a complete payroll `unpaid`

Found by a model that tested clients. `send --id january` failed, and a payroll with that id then paid every wage, but its lookup said
`unpaid`.

**Cause.** The failed payment counted as one of the wages.

**Fix.** Any wage supersedes a failed single payment of its id.

**Test.** `failed_single_payment_is_no_wage_of_a_later_payroll`.

**Cost.** None.

## Two copies paid two files without an id from different notes

- Found by: the model that fixed [the race for one note](payroll.md#two-copies-paid-two-versions-of-a-file-without-an-id).
- Symptom: two copies ran two versions of a file without `--id` at once, and a worker got both wages.
- Cause: the derived ids differ, so the payouts shared no lock. Also, a payout that lost its inputs during its proof was planned again
  without the comparison with other payrolls.
- Fix: rule LOCK-10. Such a payroll first registers with a split that spends a lock of the whole wallet. A later one is refused until
  the history has all workers of the earlier one. A payout is skipped once another payroll has a new wage.
- Rejected: that lock in place of the id's first. It would not conflict with the same file on 0.2.0.
- Test: `files_without_an_id_that_spend_other_notes_pay_a_worker_once`, `files_without_an_id_on_two_devices_pay_a_worker_once`.
- Cost: a scan wallet's payroll without `--id` takes one more fee, proof and block; speed was not measured. After an unfinished one,
  every other file needs an `--id`. A copy on 0.2.0 registers nothing.

## A payroll of one invoice was refused although its funds sufficed

- Found by: a model that tested the clients.
- Symptom: three notes of 1.00 paid an invoice of 2.99 with `send`, but not in a payroll.
- Cause: the quote gave every payout one input, and so counted a sweep. An invoice's transaction has six.
- Fix: each node of the funding tree has its own number of inputs.
- Test: `payroll_pays_one_invoice_from_several_notes_for_one_fee`.
- Cost: none.

## Other copies said `unpaid` after the last unsent row was removed

- Found by: a model that tested the clients.
- Symptom: one row's invoice expired, the employer removed it, and the repetition succeeded. A restore and the viewing key said
  `incomplete` for good.
- Cause: only a split or a payout put the wage count on the ledger, and a run with nothing due made neither.
- Fix: rule LOCK-6. Such a run saves one transaction without a payee, whose id is that of a split, if the ledger holds another count.
  A split now also ends the precedence of a directory's own count, as a payout does.
- Tests: `other_copies_learn_that_the_last_unsent_rows_were_removed`, `other_device_learns_that_the_last_unsent_row_was_removed`.
- Cost: one fee, which is quoted and needs the confirmation. A wallet without that fee succeeds as before, and a later repetition
  updates the count. No format changes.

## `mark-paid --line` on a backup cancelled another worker's wage

- Found by: a model that tested clients.
- Symptom: the file was sorted and run again after the backup. On the backup, a line of the newest result marked another wage.
- Cause: the directory used the lines of its own last run, although its history had a later run of another copy.
- Fix: `mark-paid --line` is then refused with `unknown_line`.
- Test: `line_marks_no_wage_after_a_later_run_on_another_copy`.
- Cost: the clerk needs `--to` or `--part`, even if both copies ran one file. A run that paid nothing stays unknown to other
  copies, and so does any run after one that 0.2.0 made in this directory.

## `mark-paid --line` cancelled another worker's wage

- **Found by:** A model that tested payroll.
- **Symptom:** A refusal named line 3 of an edited file, and `mark-paid --line 3` marked the wage on line 3 of the previous file.
- **Cause:** Only an accepted run stored its lines. Also, lines were counted among unpaid wages only, so repeating the command
  marked an equal wage too.
- **Fix:** Every validated file deletes the stored lines that it contradicts, so the command is refused. The refusal advises
  `--part`. Paid and marked wages keep their lines.
- **Tests:** `line_of_a_refused_file_marks_no_other_wage`, `repeated_mark_of_a_line_leaves_an_equal_wage_due`.
- **Cost:** After a dry run of another file under the same id, the changed lines select nothing until the next run.

## A mark absorbed a bonus, and a marked wage was paid again

- **Found by:** A model that tested payroll.
- **Symptom:** With the marked row removed, the worker's bonus was reported as `paid_otherwise`. With its address changed, or with
  a row added to a file without `--id`, the marked wage was paid.
- **Cause:** A mark matched any row of its address, was not missed when no row matched, and did not count for a derived id if it
  was refunded itself.
- **Fix:** A mark has the amount and memo of its wage, and is matched and missed like a settled wage. Refunded wages count for a
  derived id.
- **Tests:** `mark_absorbs_no_other_wage_of_its_worker`, `marked_wage_is_not_paid_to_another_address`,
  `refunded_wage_is_not_paid_under_another_derived_id`.
- **Cost:** A marked row must stay in its file while any wage is due.

## A namesake with the same amount absorbed a refunded wage

- Found by: the model that fixed [the match by name](payroll.md#a-new-workers-equal-wage-absorbed-a-refunded-one).
- Symptom: a refunded row was removed, and another worker with its name and amount was added. The payroll was `paid`, and the first
  worker had nothing.
- Cause: equal name and amount counted as a corrected address.
- Fix: only `--correction` does. The refusal names each such wage with its rows, and the row that has its name and amount.
- Test: `worker_with_the_same_name_and_amount_leaves_a_refunded_wage_listed`, `refusal_names_the_rows_of_every_ambiguous_wage`.
- Cost: every corrected address of a refunded wage needs `--correction`.

## Another copy repeated a wage that `send` had paid after a registration

- Found by: a model that tested [registrations](payroll.md#two-copies-paid-two-files-without-an-id-from-different-notes), which caused it.
- Symptom: a payroll without `--id` was killed after its first transaction, `send` paid a worker, and another copy paid her again.
- Cause: only an opening or a payout showed other copies when the run had started.
- Fix: every split of the payroll does.
- Test: `payment_after_a_registration_stops_its_payroll_on_another_copy`.
- Cost: up to three indexed queries for each check; not measured.

## `POST /v1/payrolls` paid a repeated row twice

- **Found by:** A model that read the code, and one that reproduced it.
- **Symptom:** Two equal rows paid 1,800.00 for a wage of 900.00.
- **Cause:** Only the file reader refused repeated rows.
- **Fix:** The API refuses a row that repeats another in address, amount and memo. Files keep their own check, because their other
  columns can tell two equal wages apart.
- **Tests:** `check_payroll_and_sweep` in `crates/cli/tests/http_client.py`.
- **Cost:** Two equal wages for one address need different memos in the API.

## A refunded wage was paid again after a `send`

- **Found by:** A model that read the code, and one that reproduced it.
- **Symptom:** After two smaller sends, or one to another request of a light wallet, the repeated payroll paid 900.00 again.
- **Cause:** The guard knew only one send of the exact amount to the exact address, and ran only before the confirmation.
- **Fix:** Any later payment to the address stops the run, and so does the wage's amount to an address outside the file. The check
  runs again after the confirmation. `--repay-refunded` records the clerk's decision.
- **Tests:** `later_payment_to_the_worker_stops_the_retry`, `retry_of_another_payroll_with_an_equal_wage_stops_nothing`.
- **Cost:** Repeating a payroll after the next one needs the flag. No wallet can link another amount to another address of the
  worker.

## A payroll that another copy had shortened and finished stayed `incomplete`

- Found by: a model that tested clients.
- Symptom: one copy's run was killed, and another removed an unsent row and paid the rest. Only the first copy said `unpaid`.
- Cause: a later count on the ledger could only raise that of the directory's own run.
- Fix: rule LOCK-6. Once a payout has held the directory's count, it follows the ledger like every other copy, except while it runs.
- Test: `first_copy_learns_that_another_one_removed_an_unsent_row`.
- Cost: one column in wallet schema 11. If another copy finishes an older, shorter file, that file is the plan on every copy.

## Other copies learned of a run only from its first wage

- Found by: models that fixed and tested payrolls.
- Symptom: rows were added on one copy, whose run saved its splits. Another copy said `paid`. Likewise it said `unpaid` or
  `unknown_payment` while such a run was about to pay.
- Cause: a split had a random id, and lookups ignored the opening.
- Fix: rule LOCK-6. A split's id holds a digest of the payroll's id and the wage count, so every saved split or payout of a run shows
  it. The id carries this because a copy that scanned with 0.2.0 keeps nothing else of a split.
- Test: `other_copy_knows_of_added_rows_from_their_split`, `other_copy_knows_of_a_payroll_from_its_opening`.
- Cost: no fee and no format. Up to three indexed queries for each reading of a payroll; not measured.

**What has no fix.** Copies share only the ledger. Before a run's first transaction is saved, the ledger is the same whether or not
the run exists, so another copy gives one answer in both cases, and without the run that must be `paid` or `unpaid`. A separate
announcement would only become that first transaction. `other_copy_knows_of_an_added_row_before_its_payout` kills a run there, and stays
an expected failure. Nothing is paid twice, and the copy with the new file says that the wage is due.

## A payroll counted a single payment as a wage

- **Found by:** A model that tested the shop.
- **Symptom:** `POST /v1/payrolls` accepted the key of a single payment, and did not pay the row that equalled it.
- **Cause:** The matching read every part of the id, also part 0.
- **Fix:** A payroll is refused with `payment_id_reused` if its id has a single payment and no wage.
- **Tests:** `payroll_refuses_the_id_of_a_single_payment`.
- **Cost:** None.

## Paid wages stayed `failed` or `unpaid`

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

## A view-only copy could not end the `unknown` of an earlier release's payroll

- Found by: a model that read the payroll code.
- Symptom: the accountant's wallet said `unknown` for good. The guide advised a repetition, which needs the spending key.
- Cause: the ledger holds no count for such a payroll, and only a run stored the count of a file.
- Fix: in a view-only copy, a dry run stores that count, which applies until the ledger holds one.
- Rejected: a repetition that saves the count on the ledger. It would cost a fee for every finished payroll.
- Test: `dry_run_ends_the_unknown_state_of_a_view_only_copy`, on a network of release 0.2.0.
- Cost: none. The answer is that of the given file, which must hold every paid wage.

## Another copy repeated an unsent wage that `send` had paid

Found by a model that reviewed the payroll fixes. A run was interrupted, the clerk paid one worker with `send`, and another copy
repeated the payroll.

**Cause.** Only the directory of the run knew the height after which a payment could have replaced a wage.

**Fix.** Another copy uses the height of the payroll's opening, or of its first payout. A run that saved nothing stays unknown to other
copies.

**Test.** `later_payment_to_the_worker_stops_an_interrupted_payroll_in_another_copy`.

**Cost.** One more decryption for each of the wallet's own sweeps; not measured.

## An unsent wage was paid by two payrolls

Found by a model that tested clients. A killed payroll left a wage unsent, a second payroll paid it, and repeating the first paid it
again. So did a repetition after a `send` and one run without the row.

**Cause.** The check ignored wages of other payrolls, and payments before the last run.

**Fix.** Any payment to the address since the first known run stops the wage until the clerk decides.

**Test.** `other_payroll_stops_an_unsent_wage_also_after_a_run_without_its_row`.

A model that tested this fix found that the next month's payroll then hid a `send`: the refusal named one payment, and the option
skipped all. It now names every payment (`refusal_names_every_payment_that_may_have_replaced_a_wage`).

**Cost.** Completing January after February has been paid needs `--repay-refunded`.

## An unsent wage was paid twice

Found by a model that fixed the payroll. An interrupted run left a wage unsent, the clerk paid it with `send`, and the repeated payroll
paid it again.

**Cause.** Only refunded wages were compared with later payments.

**Fix.** A due row is refused if a single payment has reached its address since this directory's last run of the payroll. Another copy
does not know when that was.

**Test.** `later_payment_to_the_worker_stops_an_interrupted_payroll`.

**Cost.** A repeated payroll reads the wallet's other payments; not measured.

## An upgrade hid an unpaid wage

Found by a model that tested the payroll fixes. A wallet of schema 8 had a refunded wage whose row was removed, and a coworker's later
wage of the same amount. After the upgrade the payroll was `paid`, and the wage could be paid twice.

**Cause.** The first fix took any later equal amount for the same wage at a corrected address. Schema 8 stored both cases alike.

**Fix.** The guess is removed. A wage whose address was corrected before the upgrade stays listed until `mark-paid`.

**Test.** `payrolls_of_schema_version_8_have_their_true_state`.

**Cost.** One `mark-paid` and its fee for each wage whose address was corrected before the upgrade.

## An upgraded payroll was `paid` with an unsent wage

- Found by: a model that tested clients.
- Symptom: under 0.2.0 a refunded row was replaced and the run killed. After the upgrade and a mark of the old row, the payroll was `paid`.
- Cause: the migration counted the lines and the marks without a line, but no refunded wage without one.
- Fix: it counts those too.
- Test: `migrated_wage_count_includes_a_refunded_wage_without_a_row`.
- Cost: if that run had only changed the wage's amount or memo, the count is too high until the directory repeats the payroll.

## An interrupted payroll was `paid`

- **Found by:** Three models that tested the shop, the record of requests and light wallets.
- **Symptom:** After Ctrl-C or a closed connection, `payment --id` said `paid` with 15 of 600 wages, also on a restored copy.
- **Cause:** The lookup combined the stored wages, and nothing recorded how many there should be.
- **Fix:** Rule LOCK-6. The unused `part_index` of each payout's change holds the wage count, and schema 9 stores it beside the
  count of the last local run. The migration derives that from the stored lines. The new state `incomplete` has the outcome
  `unpaid`.
- **Tests:** `interrupted_payroll_is_not_paid_in_any_copy`, `interrupted_payroll_is_not_paid_on_any_device`,
  `payrolls_of_schema_version_8_have_their_true_state`.
- **Cost:** No fee and no ledger format. A payroll that an earlier release ran in another directory is `unknown` until it is
  repeated. Another copy learns of an edited file only from its first payout.
