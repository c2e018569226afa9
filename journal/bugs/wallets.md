# Bugs: wallet files, history and the HTTP server

## A backup beside an old log was corrupt

Found by a model that tested the clients. `backup` succeeded in a directory that had the `wallet.sqlite-wal` of a deleted database, and
the copy did not open.

**Cause.** SQLite applied that log to the new file.

**Fix.** The backup is refused, and the error names the log.

**Test.** `a_backup_beside_the_log_of_another_database_is_refused`.

**Cost.** Such a directory must be cleared first.

## A disclosure of 0.01 verified for an invoice of 12.50

Found by a model that read the wallet. `verify-disclosure --to INVOICE` exited with 0 for a payment of any amount.

**Cause.** Only the address of the request was compared.

**Fix.** A payment of less than the requested amount fails.

**Test.** `a_disclosure_of_less_than_the_requested_amount_is_refused`.

**Cost.** A partial payment verifies only against the address, not the request.

## A restored wallet accepted a cursor and skipped outgoing payments

- Found by: a model that tested a shop's wallet.
- Symptom: `GET /v1/payments` on a restored wallet returned an empty page for the old cursor, and the books had 20 of 30 wages.
- Cause: the cursor's checksum covered only incoming payments, and an own payment takes two sequence numbers in the copy that makes it.
- Fix: a cursor of the whole history has a checksum of all saved entries. Cursors from before the upgrade stay valid in their directory.
- Test: `history_cursor_of_another_copy_skips_no_outgoing_payment`.
- Cost: a server keeps 24 bytes for each entry, and reads the whole history once. An event id of `/v1/incoming` is no longer a cursor of
  `/v1/payments`.

## The history feed does not list a refund (open)

- Found by: a model that read the HTTP API.
- Symptom: a reader of `GET /v1/payments?after=` that has seen an entry as `saved` does not see it become `refunded`. The OpenAPI document
  says so, and `GET /v1/payments/{id}` has the current status.
- Cause: an entry keeps its sequence number once it is saved.
- Considered, and not built: a new sequence number changes the checksum of every later cursor, which are then refused. Ending a page
  before a `saved` entry withholds all income during an outage. A table of refunds needs a new schema, gives a program of 0.2.0 a saved
  payment twice, and shifts the cursors of copies that were upgraded at different times.
- Test: `history_feed_lists_a_saved_payment_again_once_it_is_refunded` is expected to fail.

## An export could create a wallet's token

Found by a model that tested the fix of output paths. `history --csv wallet/api-token` created that file.

**Cause.** Only the database's names were refused before they existed.

**Fix.** A new path gets the same check as an existing one, in its resolved directory.

**Test.** `output_replaces_no_wallet_file_link_or_pipe`.

**Cost.** None.

## An export destroyed a wallet

Found by a model that tested payroll files. `history --csv` and `payroll --result` replaced `wallet.sqlite`, a link or a pipe with the
CSV file, and exited with 0.

**Cause.** Every write renamed a temporary file over its path without looking at what was there.

**Fix.** Every write goes through `resolve_output_path`, which follows a link, and refuses a wallet's file and whatever is not a
regular file.

**Test.** `output_replaces_no_wallet_file_link_or_pipe`.

**Cost.** A link, a pipe or a device is not replaced, so a script that relied on that needs another path.

## A slow proxy failed a scan wallet's first probe

- Found by: a model that read the wallet.
- Symptom: a proxy that took 11 s to connect failed the sync, although a connection through a proxy has 30 s.
- Cause: the probe had its own timeout of 10 s.
- Fix: through a proxy, the probe has the connection's timeout.
- Test: `first_sync_waits_for_a_slow_socks5_proxy`.
- Cost: through a proxy, each round of probes takes 30 s instead of 10 s to fail if no gateway answers.

## The feed lists refunds as events

- Problem: an entry keeps its cursor once it is saved, so a reader who had passed it never learned of its refund.
- Rejected: a new sequence number for the refunded entry. Readers of 0.3.0 would book the payment twice, and every later checksum would change.
- Decision: a refund takes the next number of the same counter, in its own table, and only `?events=true` lists it. The migration adds the
  earlier refunds after the last entry, so an existing cursor finds them all.
- Wrong guess: that a reader of events could also pass a cursor of the plain feed. The paying copy gives a payment two numbers, and a restored
  copy gives the second to its refund, so that cursor would skip the refund there. The checksum of events therefore covers the refunds.
- Test: `history_feed_lists_a_saved_payment_again_once_it_is_refunded`, `feed_lists_the_refunds_of_an_earlier_release_after_its_entries`.

## Two timing leaks of a scan wallet

[One is fixed](withholding-gateway-learns-destination.md), and [the other is open](slow-scan-shows-payment.md).

## `create` printed two objects

Found by a model that tested a full disk. `--json create` printed the mnemonic and then an error.

**Cause.** The mnemonic is shown before the commit, so that no wallet exists whose mnemonic nobody saw. Nothing kept a later error from
stdout.

**Fix.** A process prints at most one object. A later failure shows in the exit status and on stderr.

**Test.** `create_prints_one_object_whichever_sync_fails`.

**Cost.** None.

## `serve` exited after a database lock of 60 s

- Found by: a model that read the wallet.
- Symptom: another process that was paused within a write ended `serve` and `watch`.
- Cause: the timeout of the lock was an error of the database like any other.
- Fix: the poller prints a warning and tries again. Requests still fail with `database` meanwhile.
- Test: `polling_outlasts_a_locked_database_but_not_a_full_disk`, `a_write_reports_the_lock_of_another_process`.
- Cost: none.

## A process without the token blocked `wallet serve`

- Found by: a model that reviewed the code.
- Symptom: one incomplete body or 1,024 idle connections without a token made authenticated requests fail with 429.
- Cause: all loopback clients share one quota, which was charged before the token was checked.
- Fix: `ServerOptions::token_check` runs first. A request without the token uses no quota, and its body is discarded.
- Test: `requests_without_the_token_use_no_quota`.
- Cost: none.

## One gateway could stall a wallet's first payment without a limit

- Found by: a model that reviewed the code.
- Symptom: a gateway that sent the proving key 1 byte at a time kept `send` running, and the wallet never tried the next gateway.
- Cause: the minimum rate applies to each call, and any non-empty chunk was accepted.
- Fix: a chunk before the last must have `FILE_CHUNK_BYTES`.
- Test: `download_of_a_proving_key_ends_at_the_first_short_chunk`.
- Cost: none. A gateway may still send at the minimum rate of 4,000 bytes/s.

## Wages and sales reached a service's log

Found by a model that searched for private values. Every command that syncs printed the amount, address and id of refunded wages on
stderr, and `--json watch` printed each sale there.

**Cause.** Both were written as progress.

**Fix.** The warning has only a count, and `sync` and `balance` list the wages in their results. `--json watch` shows payments only on
a terminal.

**Test.** `watch_keeps_payments_out_of_a_log` and `each_wage_is_paid_once_and_interrupted_payments_are_named`.

**Cost.** A script that read the stderr of `--json watch` must drop `--json` and read stdout.

## A wait calls a healthy shard behind

- Found by: a model that checked the promises.
- Symptom: after a proof of over 10 epochs, `send` prints that its shard is behind. The payment succeeds.
- Cause: the wait measures the age of the block that the wallet read before the proof.
- Not fixed, for lack of time. The wait must read a new block first; a light wallet's poll of a pending transaction need not read one.
- Test: `wait_after_a_slow_proof_names_no_healthy_chain` requires the failure.
- Cost: none, because nothing changed.

## A restored backup was merged with an old log

Found by a model that tested clients. After `serve` was killed, `cp backup/* wallet/` gave a balance of 0.00 for 4.00, with `stale:
false`.

**Cause.** SQLite applies any write-ahead log beside a database. The killed process's log replaced pages of the backup.

**Fix.** Each commit that changes a row increments a counter in the database's header, so a log's first frame names the state that it
continues. Opening compares that with the database file alone, and refuses a log that cannot continue it. Both files stay unchanged. A
rollback journal has the same fault after a kill within a commit, and an empty log in each backup would not cover a copy of the one
file. A log that 0.2.0 left has no counter, and neither does one whose first transaction exceeded SQLite's page cache; those are still
applied.

A model that tested this fix found that the first log after an upgrade continued every backup of 0.2.0. Opening now moves the counter
from 0 to a random origin first (`the_first_log_after_an_upgrade_is_not_applied_to_an_earlier_backup`).

**Correction in 0.4.0.** A log need not start with the header page, so the check now reads the counters of all committed header pages,
and requires the database's counter to be one of them or their predecessor. That closes the case of a large first transaction
(`a_log_that_starts_with_a_large_transaction_is_applied_only_to_its_own_database`). A restore command in place of the counter was
rejected: people put backups back with `cp`, and would get a wrong balance again.

**Test.** `the_log_of_a_killed_process_is_applied_only_to_its_own_database` failed first.

**Cost.** One more page for each commit; not measured.

## A plain copy lacked an acknowledged request

Found by a model that tested clients, in 1 or 2 of 300 copies while a second process used the wallet.

**Cause.** Another process's read ends a passive checkpoint early, and the result was ignored.

**Fix.** The checkpoint is repeated until it is complete. The first version held the connection meanwhile, which a second model found
to block the whole server.

**Test.** `a_checkpoint_is_complete_although_another_process_was_reading` failed for both.

**Cost.** A new request waits for other processes' reads, for at most 60 s.

**Correction in 0.4.0.** A reader that stayed open, such as a backup tool, made `request` fail after 61 s although the invoice was stored.
The checkpoint now waits 0.5 s at most and never fails for a reader, because the commit is already durable in the log. Removing it was
rejected: a plain copy of a running shop's file would again lack every recent invoice, which the guide of 0.3.0 allowed.
