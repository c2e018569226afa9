# Journal

The journal records why the product is as it is: each problem, the options with their measurements, and what failed. An entry describes the
code at the time of writing. The [manual](../docs/README.md) describes the present.

Write one file for each design decision, and list it here. Each new bug gets its own file in [bugs/](bugs).

## Decisions

### Ledger and cryptography

- [Settlement across shards](settlement.md)
- [Ledger time](ledger-time.md)
- [Proof system and circuit](proof-system.md)
- [Setup ceremony](ceremony.md)
- [Prover and setup speed](prover-speed.md)
- [Verifier speed](verifier-speed.md)
- [The browser prover](browser-prover.md)
- [Versions of blocks, outputs and connections](format-versions.md)
- [Growing a running network](growth.md)

### Consensus and timing

- [Consensus](consensus.md). **Its syncs are superseded by [write-ahead-log](write-ahead-log.md), its block spacing at the peak by [rounds](rounds.md), and its key replacement by [votes-name-keys](votes-name-keys.md).**
- [Chains that never halt for good](timing.md). **Its timeout votes and block size limit are superseded by [slow-voter](slow-voter.md).**
- [Keeping 3 epochs against Byzantine leaders](byzantine-leaders.md)
- [A slow voter cost a chain its capacity](slow-voter.md)
- [One shard block for each seal](rounds.md)
- [BBR, and dials that yield](congestion-control.md)
- [Bounding peer queues in bytes](peer-queues.md)
- [The fixed cost of a shard node](node-cpu.md)
- [Four changes to consensus were merged at once](merging-the-settlement-changes.md)

### Mempool and delivery

- [Mempool](mempool.md). **Its backpressure is superseded by [admission](admission.md).**
- [Bounding every wait under overload](admission.md)
- [Delivery between chains](delivery.md)
- [Outputs in a zone's consensus](zone-outputs.md)
- [Zone signatures](zone-signatures.md). **Removed before any release.**
- [The CPU time of a zone node and a root node](zone-block-rate.md)
- [Zone nodes keep the root's recent blocks](root-blocks-in-zones.md)

### Recovery and key changes

- [Recovery](recovery.md). **Its vote journal is superseded by [write-ahead-log](write-ahead-log.md), its start rule by [every-start-a-rollback](every-start-a-rollback.md), and its resume by [recovery-records](recovery-records.md).**
- [The write-ahead log](write-ahead-log.md)
- [Every start may be a rollback](every-start-a-rollback.md)
- [Only a signed record gives up votes](recovery-records.md)
- [A recovery must not forget an acceptance](inherited-records.md)
- [The root accepts every record, and resumes first](root-resumes-first.md)
- [Backup and restore](backup.md)
- [Branches and cuts after a restore](restored-branches.md)
- [Refusing replaced keys](replaced-keys.md). **Superseded by [certificates](certificates.md) and [votes-name-keys](votes-name-keys.md).**
- [Certificates without key-change history](certificates.md). **Its first views are superseded by [votes-name-keys](votes-name-keys.md).**
- [Votes that name their keys](votes-name-keys.md)

### Storage

- [The store](store.md)
- [What storage costs a shard node](storage-share.md)
- [A start does not read the state](start-without-hashing.md)
- [History in range files](history-files.md)
- [Retention](retention.md)

### Gateways

- [The gateway's choice of nodes](gateway.md)
- [Ingest, serving and sync](gateway-roles.md)
- [Priorities and unread responses](gateway-scheduler.md)
- [The block fetcher](block-fetcher.md)
- [What connections, payers and the feed cost](gateway-costs.md)
- [The allocator, and where a server's memory goes](allocator.md)
- [Forwarding as a state machine](forwarder.md)
- [An authenticated owner for every limit](resource-owners.md)
- [A read fence instead of the clock](read-fence.md)

### Light wallets

- [Light wallets](light-wallet.md). **Superseded by [light-wallet-heads](light-wallet-heads.md).**
- [Light wallets with a head note](light-wallet-heads.md)
- [Return addresses and refunds of sales](return-addresses.md)
- [Tree paths for wallets that do not scan](spend-context.md)
- [Tables and private queries](tables.md). **Its query shapes are superseded by [sync-queries](sync-queries.md).**
- [The kernel of table queries](table-kernel.md)
- [Cheaper queries for a sync](sync-queries.md). **Its passes are superseded by [syncs-at-the-peak](syncs-at-the-peak.md).**
- [Syncs at the peak](syncs-at-the-peak.md)
- [Certified records at a constant rate](certified-records.md)
- [The collapse of record streams](record-overload.md)
- [Tail tables: waits while a shard is not minted](tail-tables.md)
- [Syncs while a shard is not minted](syncs-without-a-mint.md)
- [Verifying a wait's checkpoints only when they are needed](deferred-checkpoints.md)
- [Asking a second operator after one epoch](hedged-calls.md)
- [Payers' names after a restore](payer-names.md)
- [The web wallet's storage, payments and size](web-wallet.md)

### Payments and wallets

- [The scan wallet](wallet.md)
- [The cost of a member payment in the wallet](wallet-cpu.md)
- [A wallet core without I/O](wallet-core.md)
- [Paying each wage once](payment-locks.md)
- [Only an id identifies a payment, and a cancellation makes `unpaid` final](payment-ids-and-cancellation.md)
- [An invoice is paid with one lock](invoice-with-one-lock.md)
- [Proving while the confirmation is shown](proving-before-pay.md)
- [The scan wallet's download](scan-download.md)
- [Proving key downloads on slow links](key-downloads.md)
- [A wallet after its blocks are undone](history-conflict.md)
- [Fewer error variants, and a generated table of their codes](error-codes.md)
- [Decisions need a fence](decisions-need-a-fence.md)
- [Tokens, approvals and webhooks of the HTTP API](http-api.md)
- [What a server knows after a restore](server-state.md)
- [Moving a wallet to another shard or mnemonic](moving-a-wallet.md)
- [Opening balances as claim codes](claim-codes.md)
- [A proof of income that a payment to oneself cannot imitate](income-proofs.md)
- [Tills](tills.md). **For new tills, its scanning is superseded by [till-tags](till-tags.md).**
- [Tills that read by tags](till-tags.md)

### Payroll

- [Payroll, sweeps and disclosures](payroll.md). **Its identity of a wage is superseded by [payment-locks](payment-locks.md) and [payroll-revisions](payroll-revisions.md).**
- [A payroll is a revision on the ledger](payroll-revisions.md)
- [Payroll files: list what is harmless](control-total.md)
- [Payroll review and approval](payroll-review.md)
- [The reserve](reserve.md)

### Monitoring and audit

- [One assessment of health](health.md)
- [One sentence says what members can do](what-members-can-do.md)
- [The continuous audit](continuous-audit.md)

### Test methods

- [Deterministic simulation](simulation.md)
- [Injecting faults into real processes](fault-injection.md)
- [The load generator and the history checker](load-generator.md)
- [Measuring the member path](member-load.md)
- [Privacy test, floods and fuzzing](privacy-test.md)
- [Checking the promises from outside](promise-check.md)
- [The promise check of release 0.4.0, and its soak](promise-check-0.4.0.md)
- [One model test for both kinds of wallet](wallet-model-test.md)

### Runs and reviews

- [The first end-to-end version](first-end-to-end-version.md)
- [Carrying the peak at full size](scale.md)
- [Full-size runs of release 0.4.0](full-size-runs.md)
- [Where the time goes](where-the-time-goes.md)
- [The member path at the peak](member-path-at-the-peak.md)
- [Seeded sequences of restores](restore-sequences.md)
- [Record tables after a restart and during a stall](record-backfill.md)
- [Performance of releases 0.1.0 to 0.3.0](performance-before-0.4.0.md)
- [The gateway tier at 64 shards](gateways-at-full-size.md)
- [Slow links, slow disks and power loss on separate machines](slow-links-and-power-loss.md)
- [Speed of payroll and `serve` after payment locks and tills](wallet-speed.md)
- [The cost and the checks of the fixes since 0.2.0](cost-of-correctness-fixes.md)
- [What the fixes of release 0.5.0 cost](release-0.5.0.md)
- [The promise check of release 0.5.0](promise-check-0.5.0.md)
- [Contradictions in the manual of 0.4.0](manual-contradictions.md)
- [Second readings of changed fault tests](changed-fault-tests.md)
- [Test runs of 0.1.0](test-runs.md)
- [Operator trial](operator-trial.md)
- [Safety review](safety-review.md)
- [Review of the wallets' money rules](wallet-review.md)
- [Design review](design-review.md)

### Open work

- [Open finds without a test](open-finds.md)
- [Work that is not in the product](unlanded-work.md)

## Bugs

Each entry has the symptom, the cause and the fix. Bugs of 0.4.0 and later have one file each in [bugs/](bugs). The files below
hold the earlier ones, some of whose fixes belong to mechanisms that a later decision replaced.

| Area | Superseded fixes |
|---|---|
| [Audit](bugs/audit.md) |  |
| [Consensus and settlement](bugs/consensus.md) | The admission window, by [admission](admission.md) |
| [Gateways](bugs/gateways.md) |  |
| [Invoices and tills](bugs/invoices.md) | The second lock, by [invoice-with-one-lock](invoice-with-one-lock.md); checks of dates, by [ledger-time](ledger-time.md) |
| [Key changes](bugs/key-changes.md) | First views and transitions, by [votes-name-keys](votes-name-keys.md) |
| [Light wallets](bugs/light-wallets.md) | Checks of dates, by [ledger-time](ledger-time.md); polling, by [certified-records](certified-records.md) |
| [Logs, stores and snapshots](bugs/storage.md) | The detection of rollbacks, by [every-start-a-rollback](every-start-a-rollback.md); the hash at each start, by [start-without-hashing](start-without-hashing.md) |
| [Monitoring](bugs/monitoring.md) |  |
| [Payments and their ids](bugs/payments.md) | Derived series of ids, by [payment-ids-and-cancellation](payment-ids-and-cancellation.md); staleness by the clock, by [read-fence](read-fence.md) |
| [Payroll files](bugs/payroll-files.md) | The lists of dangerous words, by [control-total](control-total.md) |
| [Payrolls](bugs/payroll.md) | Wage counts and the matching of corrected rows, by [payroll-revisions](payroll-revisions.md) |
| [Recovery of a stopped chain](bugs/recovery.md) | The automatic resume, by [recovery-records](recovery-records.md) |
| [Setup and upgrades](bugs/operations.md) |  |
| [Tests](bugs/tests.md) |  |
| [Wallet files, history and the HTTP server](bugs/wallets.md) |  |

## Commits that are kept without their changes

These commits are merged with `git merge -s ours`, so the history holds them and the tree does not. Read one with `git show COMMIT`.

| Commit | Holds | Entry |
|---|---|---|
| 8c402dd | A first web wallet, faster settlement and a faster member path, which CI refused. Parts have been ported | [unlanded-work](unlanded-work.md) |
| 26a66fd | Repeated and interrupted recoveries in the simulation | [unlanded-work](unlanded-work.md) |
| be3569b, 3a217c0, 6d55016, 2b80509, a05950a | Experiments on rounds, zone signatures and lazy batches | [node-cpu](node-cpu.md) |
| 5862c16 | Switches for lazy batches, and for choosing the first node by the clock | [node-cpu](node-cpu.md) |
| feaf821 | A comparison of seals with and without statements, in simulated time | [zone-signatures](zone-signatures.md) |
| 1f7d326 | A measurement of waits and spend contexts beside a saturated sync process | [full-size-runs](full-size-runs.md) |
| 67c4352 | A test that pays a member of an added shard from the web wallet | [full-size-runs](full-size-runs.md) |
| 63e8497 | A version of the backup of added chains | |
| 78d1bc6 | Notes on a payment that waits for the slow download of another proving key | [key-downloads](key-downloads.md) |
| 5c19241, 6d14f0f, 0511a33 | The original commits of a test and two fixes that other commits applied | |
| 16d06ee5, b4a4b296, 871d5d1c | The reports and scripts of the testers of release 0.5.0, in `finds/`. The last has the suite of the promise check | [promise-check-0.5.0](promise-check-0.5.0.md) |
