# What the fixes of release 0.5.0 cost

A model collected these from the files of the bugs that were fixed since 215f4da (0.4.0), and from the changelog. It measured nothing again:
each figure is that of the linked file, which says whether it is measured or derived. Fixes without a cost are left out, and so are costs
of a single read or lock. [performance.md](../docs/performance.md) has the speed of the release as a whole.

The protocol version, blocks, stores and vote logs are those of 0.4.0.

## Formats and compatibility

| Cost | Fixes |
|---|---|
| On a shard with a recovery record, the fences of 0.4.0 and 0.5.0 do not verify for each other. Its wallets are stale until nodes, gateways and wallets are upgraded | [fence-passes-on-an-undone-branch](bugs/fence-passes-on-an-undone-branch.md) |
| If the root has a recovery record, each release refuses the other's approvals. A recovery voids open proposals | [undone-configuration-is-recorded-again](bugs/undone-configuration-is-recorded-again.md) |
| Waits and the feed use new calls, so gateways and light wallets upgrade together, ingest first. See [formats.md](../docs/formats.md#connections) | [tail-tables](tail-tables.md), [upstream-calls-share-streams](bugs/upstream-calls-share-streams.md) |
| Wallet schema 13 and new records of a move, which 0.4.0 cannot read. The first unlock reads the whole history once | [old-server-writes-converted-wallet](bugs/old-server-writes-converted-wallet.md), [move-hides-theft](bugs/move-hides-theft.md), [refunded-invoice-is-inherited](bugs/refunded-invoice-is-inherited.md), [upgraded-device-pays-id-in-transit](bugs/upgraded-device-pays-id-in-transit.md) |
| `api.sqlite` version 2, with one row for each event and webhook, and 48 hours of commitments | [webhook-replays-or-misses-sales](bugs/webhook-replays-or-misses-sales.md), [lost-database-resets-limit](bugs/lost-database-resets-limit.md) |
| A till key is 42 bytes longer, and 0.4.0 cannot import it | [undone-till-loses-sales](bugs/undone-till-loses-sales.md) |
| A second form of disclosure, without a payee, a memo or a reference | [refund-disclosure-opens-purchase](bugs/refund-disclosure-opens-purchase.md), [claim-disclosure-shows-redemption](bugs/claim-disclosure-shows-redemption.md) |
| 0.4.0 cannot restore some increments. The restore of a shard or zone can need the parent's newest blocks | [lagging-gateway-unseals-restore-points](bugs/lagging-gateway-unseals-restore-points.md) |
| A backup has one more file | [backup-verify-skips-files](bugs/backup-verify-skips-files.md) |
| A move that 0.4.0 left unfinished restricts no other copy of its successor until it is repeated | [forged-forwarding-memo](bugs/forged-forwarding-memo.md) |
| New ids that start with `claims:` are refused | [chosen-id-takes-internal-form](bugs/chosen-id-takes-internal-form.md) |
| A new error code, and a new status and total | [invoice-in-transit-called-paid](bugs/invoice-in-transit-called-paid.md), [view-only-claims-report](bugs/view-only-claims-report.md) |
| Programs that read those keys need the scope `read` | [spend-token-reads-salaries](bugs/spend-token-reads-salaries.md) |
| `events=true` omits pending and failed payments, and sales are not sorted by time | [feed-lists-payment-twice](bugs/feed-lists-payment-twice.md), [sales-cursor-skips-late-sale](bugs/sales-cursor-skips-late-sale.md) |
| `refund` without `--id` repeats an equal refund instead of paying again | [refund-key-per-front-end](bugs/refund-key-per-front-end.md) |
| TLS has no `TLS_AES_256_GCM_SHA384` and no session tickets. A build needs `make` | [gateway-costs](gateway-costs.md), [allocator](allocator.md) |
| An open approval of `all` must be given again | [whole-balance-never-approved](bugs/whole-balance-never-approved.md) |
| Programs of 0.4.0 that execute blocks refuse a recovery record of 0.5.0, so a recovery needs an upgraded network, and clocks that agree within 60 s | [restores-share-views](bugs/restores-share-views.md) |

## Availability

| Cost | Fixes |
|---|---|
| Confirming a sale, cancelling an invoice and checking a proof of one's own sale fail while the wallet is stale | [refunded-sale-confirmed](bugs/refunded-sale-confirmed.md), [web-proof-labels](bugs/web-proof-labels.md) |
| A standing request with a chosen id takes a sync, and fails without a fence | [restored-standing-request-differs](bugs/restored-standing-request-differs.md), [web-payer-code-differs](bugs/web-payer-code-differs.md) |
| An unpaid wait on a shard that has stopped for 10 epochs ends with an error | [late-wait-says-open](bugs/late-wait-says-open.md) |
| A forward step of the clock by over 10 epochs makes a wallet stale until its next fence | [fence-outlives-suspend](bugs/fence-outlives-suspend.md) |
| A server that starts without a current view delays its messages about payments | [webhook-announces-undone-sale](bugs/webhook-announces-undone-sale.md) |
| If the shard or every gateway fails in the 3 epochs after a same-shard payment is saved, `send` succeeds only at its timeout | [withholding-gateway-learns-destination](bugs/withholding-gateway-learns-destination.md) |
| After a failed move, a wallet refuses ids or payments until the move is repeated or closed | [light-successor-pays-id-during-move](bugs/light-successor-pays-id-during-move.md), [move-without-fee-pays-twice](bugs/move-without-fee-pays-twice.md) |
| During an outage of the root, confirming older payments needs `--id` | [confirmation-omits-unsealed-payment](bugs/confirmation-omits-unsealed-payment.md) |
| More payrolls need `--total` or `--approve` before `--yes` pays them | [struck-wage-is-paid](bugs/struck-wage-is-paid.md), [payroll-repeated-under-another-id](bugs/payroll-repeated-under-another-id.md), [review-without-names](bugs/review-without-names.md), [review-accepts-former-address](bugs/review-accepts-former-address.md), [restored-review-calls-returning-employee-new](bugs/restored-review-calls-returning-employee-new.md), [successor-calls-returning-employee-new](bugs/successor-calls-returning-employee-new.md) |
| Some refunded or unsent wages need one more run, or `--repay-refunded` | [payroll-repays-unpriced-wage](bugs/payroll-repays-unpriced-wage.md), [successor-repays-replaced-wage](bugs/successor-repays-replaced-wage.md) |
| Concurrent requests that fit in the limit only one by one are refused after their proofs | [payment-after-rejection](bugs/payment-after-rejection.md) |
| After an outage, cross-shard payments resume later, by the same-shard load's share of the capacity | [catch-up-refuses-same-shard-transfers](bugs/catch-up-refuses-same-shard-transfers.md) |
| Wallets refuse cross-shard payments until the root has passed the backlog of its outage: 13 s after one of 45 s, at half the peak | [performance](../docs/performance.md) |
| With too little CPU time, fewer waits show a payment at all: 870 instead of 1,089 of 2,200 in one run, of which 628 instead of 1 within 1 s | [starved-process-ends-no-wait](bugs/starved-process-ends-no-wait.md) |
| After an overload or a restart, a wait or a payment resumes up to 3 epochs later, and a wait's sync up to 15 | [wallets-retry-in-step](bugs/wallets-retry-in-step.md), [waits-retry-unready-gateways-at-once](bugs/waits-retry-unready-gateways-at-once.md) |
| After an operator fails, a cohort moves after 0.6 to 1.25 epochs instead of 0.6 | [record-failover-storm](bugs/record-failover-storm.md) |
| An entry gateway that trickles large tables is left after 9 instead of 3 epochs | [backlog-expires-record-streams](bugs/backlog-expires-record-streams.md) |
| A sync that takes over 8 epochs at the peak may have to start again | [old-windows-stop-all-syncs](bugs/old-windows-stop-all-syncs.md) |
| A busy shard's restore point is about one epoch older | [restore-refunds-settled-payment](bugs/restore-refunds-settled-payment.md) |
| `backup` does not start while the root's tip is damaged and no source supplies it | [backup-damaged-tip-discards-increments](bugs/backup-damaged-tip-discards-increments.md) |
| A recovery beside a gateway with an unreadable file needs two causes accepted, and a starting node may wait 2 epochs for it | [silent-ingest-counts-as-empty](bugs/silent-ingest-counts-as-empty.md) |
| `node --initialize` takes up to 5 s. After its chain's first block, the node needs 7 running voters to join | [initialization-of-a-used-key](bugs/initialization-of-a-used-key.md) |
| A transient write error of a zone's batch journal costs a restart | [failed-batch-journal-counts-as-voting](bugs/failed-batch-journal-counts-as-voting.md) |
| On a slow link, a node votes up to two attempts later | [two-slow-sources-end-a-catch-up](bugs/two-slow-sources-end-a-catch-up.md) |
| Until the root returns, the views of the zone nodes that know the configuration fail | [unshared-configuration-halts-a-zone](bugs/unshared-configuration-halts-a-zone.md) |
| A peer that withholds a record's block delays each attempt by one request timeout | [signers-miss-record-block](bugs/signers-miss-record-block.md) |
| The wait of a third copy ends with `stale` if one payer has paid the invoices of two others, whether or not it was paid itself | [wait-on-a-third-copy-misses-its-payment](bugs/wait-on-a-third-copy-misses-its-payment.md) |
| More repetitions of a payroll need an approval, or end with `wage_paid_separately` | [unnamed-repetition-pays-former-address](bugs/unnamed-repetition-pays-former-address.md), [run-misses-separate-payment](bugs/run-misses-separate-payment.md) |
| Each false report delays the connection of two moved nodes by 10 s | [moved-nodes-split-their-reports](bugs/moved-nodes-split-their-reports.md) |
| For a wallet, a replaced key counts among the 3 faulty members until a certificate names its change | [abandoned-key-change-blocks-fences](bugs/abandoned-key-change-blocks-fences.md) |
| If the root and a shard have both stopped, some undecided batches wait in a backup for the shard's record or a seal | [restored-root-admits-undone-batch](bugs/restored-root-admits-undone-batch.md) |
| A web payment that cannot be paid shows its error only after the next sync | [web-order-waits-for-a-sync](bugs/web-order-waits-for-a-sync.md) |

## Speed

| Cost | Fixes |
|---|---|
| `status --safe-to-stop` takes 6 epochs, and up to 13 on an idle zone | [stop-check-used-old-votes](bugs/stop-check-used-old-votes.md) |
| `status` and the operator's commands take one more round trip, and a silent server delays them by its timeout | [status-ok-without-fences](bugs/status-ok-without-fences.md), [fee-collection](bugs/fee-collection.md) |
| A dry run of 1 million claim rows takes 5.3 s of CPU time instead of 0.9 s, in one run each. Funding reads the file once more, and the codes of other sets | [claims-file-forms](bugs/claims-file-forms.md), [claims-file-read-again](bugs/claims-file-read-again.md), [claims-repeated-under-another-id](bugs/claims-repeated-under-another-id.md) |
| A redemption on the issuer's shard takes as long as any other, 2 to 3 epochs | [redemption-shows-destination](bugs/redemption-shows-destination.md) |
| A read of the history over HTTP waits for a fence, at most 0.2 epochs and a round trip, or for a light wallet's sync | [served-history-not-stale](bugs/served-history-not-stale.md) |
| A fence of a busy shard waits up to 50 ms longer | [upstream-calls-share-streams](bugs/upstream-calls-share-streams.md) |
| A confirmation in a till that reads by tags takes two syncs. One that scans recovers the lookup key of each output of its shard | [till-confirms-refunded-sale](bugs/till-confirms-refunded-sale.md) |
| A light wallet's `request` makes one query for each day since its last sync, with 9 lookups instead of 1 for the current day. `address` waits up to 30 s for silent gateways | [moved-copy-issues-requests](bugs/moved-copy-issues-requests.md), [request-downloads-the-tail](bugs/request-downloads-the-tail.md), [wait-on-a-third-copy-misses-its-payment](bugs/wait-on-a-third-copy-misses-its-payment.md) |
| 3,840 more bytes in each such wait, and twice its slots in the operators' passes | [new-sale-misses-second-counter](bugs/new-sale-misses-second-counter.md) |
| Above 61,000 outputs/s, a wait gets an update for each table instead of each tick | [subtree-spans-two-record-tables](bugs/subtree-spans-two-record-tables.md) |
| Every 9 epochs, the syncs of about one epoch try the late peer again, and lose up to 1 epoch | [late-operator-stops-syncs](bugs/late-operator-stops-syncs.md) |
| One small call for each 0.5 epochs of a slow fence, and each 2 epochs of a slow query | [sync-waits-for-lost-entry-gateway](bugs/sync-waits-for-lost-entry-gateway.md) |
| One more round for each gateway without a fence | [late-wait-asks-every-gateway](bugs/late-wait-asks-every-gateway.md) |
| One sync or request before such a refusal, and one sync of the successor for each `move` | [copy-misses-released-id](bugs/copy-misses-released-id.md), [old-payment-refuses-new-one](bugs/old-payment-refuses-new-one.md), [move-forwards-to-abandoned-wallet](bugs/move-forwards-to-abandoned-wallet.md) |
| At most one scan of 128 MiB for each such transaction and process | [outdated-head-stays-pending](bugs/outdated-head-stays-pending.md) |
| A repeated payroll or payment of the whole balance waits until a withdrawn transaction is saved or expires | [refused-request-resumes-payment](bugs/refused-request-resumes-payment.md) |
| One commit of `api.sqlite` for each transaction instead of each request | [payment-after-rejection](bugs/payment-after-rejection.md) |
| One or two indexed reads for each entry of the books | [own-money-is-a-sale](bugs/own-money-is-a-sale.md), [refund-of-other-income-is-a-return](bugs/refund-of-other-income-is-a-return.md) |
| Every 2 epochs, a gateway syncs each history, each tree and its store | [power-loss-undoes-ingest](bugs/power-loss-undoes-ingest.md) |
| After a restart, ingest serves up to 35 epochs of seals and 512 batches of each shard again to each serving process | [waits-miss-payments-after-a-power-loss](bugs/waits-miss-payments-after-a-power-loss.md) |
| On a link that is itself the limit, 3 of every 35 epochs of a backlog use stripes | [backlog-on-one-connection](bugs/backlog-on-one-connection.md) |
| Fewer large seals are prepared in parallel; not measured | [table-step-unbounded](bugs/table-step-unbounded.md) |
| Two `ioctl` calls in each 100 ms for a connection with over 64 KiB unsent | [slow-readers-closed](bugs/slow-readers-closed.md) |
| After a recovery of the root, a sync process that loses this file builds its tables again | [root-record-on-full-disk](bugs/root-record-on-full-disk.md) |
| Two threads of a backup each read for a twentieth of the time, and a download that takes over 0.3 s is made twice or more | [backup-damage-unnoticed](bugs/backup-damage-unnoticed.md), [backup-slow-gateway](bugs/backup-slow-gateway.md) |
| Two moved nodes take 5 s to connect | [moved-nodes-do-not-connect](bugs/moved-nodes-do-not-connect.md) |
| A new sale takes one more round trip, and at the peak 28 kB on average and 112 kB at most (derived). No run at full size includes it | [moved-copy-issues-requests](bugs/moved-copy-issues-requests.md) |
| A payment with a chosen id takes a sync if waits have found all the money since the last one | [light-successor-pays-id-during-move](bugs/light-successor-pays-id-during-move.md) |
| With fewer than 4 operators, each claim code downloads the ledger from the day before its funding, and a starting server that since its last sync | [claims-need-four-operators](bugs/claims-need-four-operators.md), [light-server-needs-four-operators-to-start](bugs/light-server-needs-four-operators-to-start.md) |
| `backup --from` reads the blocks after the restore points once more, and again for each 2,048 | [long-survivor-leaves-old-restore-point](bugs/long-survivor-leaves-old-restore-point.md) |
| Each submission of a tranche syncs the float | [tranche-to-moved-float](bugs/tranche-to-moved-float.md) |
| With a clock that is ahead, each invoice takes 2 epochs longer, and at most 10 s | [clock-ahead-lengthens-invoices](bugs/clock-ahead-lengthens-invoices.md) |
| Every wait verifies an update whose proof has over 16 descendants | [long-proof-shows-a-record](bugs/long-proof-shows-a-record.md) |

## Memory

| Cost | Fixes |
|---|---|
| A serving process keeps up to 1,536 instead of 768 MiB of tables during a stall and for 20 s after a backlog, and 290 MB otherwise | [backlog-expires-record-streams](bugs/backlog-expires-record-streams.md), [zone-return-starts-a-sync-in-every-wait](bugs/zone-return-starts-a-sync-in-every-wait.md) |
| About 530 MB in each serving process while all shards are stalled at the peak | [tail-tables-block-on-ingest](bugs/tail-tables-block-on-ingest.md) |
| Serving and sync machines need 2 GiB more for unsealed batches | [unsealed-batches-leave-memory](bugs/unsealed-batches-leave-memory.md) |
| Pending answers may take 1 GiB instead of 51 MiB for each operator | [relayed-queries-deadlock](bugs/relayed-queries-deadlock.md) |

## Fees

| Cost | Fixes |
|---|---|
| A successor that already has money pays one fee if it is light, and otherwise one for each 7 notes | [light-successor-pays-id-during-move](bugs/light-successor-pays-id-during-move.md), [outdated-successor-pays-inherited-id](bugs/outdated-successor-pays-inherited-id.md) |
| Moving an empty wallet costs the successor three fees, or four if it is light | [move-without-fee-pays-twice](bugs/move-without-fee-pays-twice.md) |
| One fee for the release of an id, and one after a failed shield | [move-waits-for-stalled-shard](bugs/move-waits-for-stalled-shard.md), [failed-shield-blocks-fee-collection](bugs/failed-shield-blocks-fee-collection.md) |
| One fee if a scan successor has money and gets none | [copy-syncs-after-sweeps-of-move](bugs/copy-syncs-after-sweeps-of-move.md) |

## Privacy

| Cost | Fixes |
|---|---|
| While a shard is stalled or has many unminted batches, a light wallet's peers learn that shard | [sync-downloads-the-whole-outage](bugs/sync-downloads-the-whole-outage.md), [wait-downloads-its-shards-traffic](bugs/wait-downloads-its-shards-traffic.md) |
| The entry gateway can learn that other devices have paid or have had 4 sales | [wait-on-a-third-copy-misses-its-payment](bugs/wait-on-a-third-copy-misses-its-payment.md) |
| A confirmation in a till that reads by tags shows the gateways the hour of the sale | [till-confirms-refunded-sale](bugs/till-confirms-refunded-sale.md) |
| Behind a late gateway or on a slow link, a wallet shows its address to a second operator sooner | [late-operator-keeps-payers](bugs/late-operator-keeps-payers.md), [sync-waits-for-lost-entry-gateway](bugs/sync-waits-for-lost-entry-gateway.md) |
| With `N` operators, `log2(N)` of a mnemonic's 192 random bits | [creation-shows-second-operator](bugs/creation-shows-second-operator.md) |

## The upgrade

`scripts/check-promises --upgrade-from` passed at 15258abf and at f4ecfa95, with `--epoch-ms 1500 --load-rate 20` on a saturated machine. The second run
had 678 payments with real proofs. While the nodes restarted in turns, its 105 timed cross-shard payments took at most 1.4 epochs. Two earlier runs, one with
separate roles, failed only by [errors of the check](changed-fault-tests.md). The web wallet's upgrade passed at 6a46018f.

That network has no recovery record, so a model upgraded another by hand, whose shard 0.4.0 had recovered. Payments settled at every stage. As the
changelog says, a wallet of 0.4.0 was stale from the fifth upgraded node on, at the latest, until its own upgrade. A second recovery with 0.5.0 and
the audit then passed.
