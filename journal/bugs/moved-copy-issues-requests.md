# A second device of a moved wallet still issued addresses and requests

- Found by: a model that tested 0.4.0.
- Symptom: `address` and `request` succeeded on a device that had not synced since the move. After a theft, that sends money to the stolen
  mnemonic.
- Cause: `address` read only the store, and a light wallet's request only moved the cursor, which shows no transaction of the wallet.
- Fix: `address` updates the wallet first. A light wallet syncs before each standing request and its `request` command before each invoice.
  Without a gateway, both still issue. `GET /v1/balance` of a moved wallet has no address.
- Test: `device_that_has_not_synced_since_a_move_issues_nothing`, `wallet_without_a_gateway_still_gives_its_address`.
- Cost: each `request` and `address` command of a light wallet cost a sync, which [a probe](request-downloads-the-tail.md) has replaced. `address` waits up to 30 s for silent gateways.

## A running device

`serve` now probes its head before each new sale, through the call that the command uses. A server's other invoices each cost a whole sync, so
the probe adds no new kind of load. `light_server_issues_no_invoice_just_after_a_move` shows it. A tester of that fix found
that every sale then took 11 to 17 s with 1 of 4 operators silent. After a failed probe, a server now skips the probes until a sync succeeds
(`failed_probe_is_not_repeated_before_the_next_sync`), so only the first sales of an outage wait. The web wallet issues the invoices of the peak,
so it cannot probe. These options for it were compared by reasoning:

| Option | Verdict |
|---|---|
| A lease: a device probes if its last sync is over 60 epochs old, and `move` returns only after that time | It passes the test. But the same invoices are issued at the same times, and every light move takes a minute longer |
| Look up the head in the wait | The wait starts after the invoice is shown |
| With its checkpoint, the device downloads 3 bytes of the first nullifier of each transaction of its shard since the last sync, and probes only after a match | Private, and needs no query. It costs about 28 kB for each invoice at the peak (derived: 312 transactions/s for 30 s). Built as rule HEAD-10 |
| Ask the gateway about a prefix of the head's nullifier | Far fewer bytes. But the prefix links all sales of one head, and the next payment |
| Download the compact blocks, which are certified | They hold whole transactions, which is over 100 times the bytes |

## The prefixes of recent spends

**Fix.** Every new sale calls `GetSpendPrefixes`, which needs one gateway and uses the index that `SubmitAndFollow` already had. So it also covers a server
that reaches fewer than 4 operators. While its syncs fail, such a server repeats the download every 30 epochs, and scans after a match.

With this check, a server's sale waits only 2 epochs for its probe: the first one of an outage had taken 17.6 s
(`sale_of_a_server_does_not_wait_for_a_silent_operator`). A command may have no recent sync, so it still waits for the probe's timeouts.
A tester found that the scan after a match counted as the sync that resumes the probes, so later sales of the outage waited again
(`failed_probe_is_not_repeated_after_a_scan`).

**Tests.** `running_light_copy_issues_no_invoice_just_after_a_move`, `new_sale_waits_for_the_first_sync_of_an_application` and
`server_with_one_operator_issues_no_invoice_after_a_move` failed without it. `new_sale_needs_a_query_only_after_a_payment_of_another_device` lists the calls.

**Cost.** One more round trip for an invoice, and no query. The bytes are derived, not measured: 0.94 kB for each second since the last sync or sale at the peak,
so 28 kB on average and 112 kB at most, beside the 240 kB of a member payment. With 9,400 prefixes, 1 sale in 1,800 syncs for a false match. A reply has at most 197 kB and
the blocks of 2 anchor windows. A process reads blocks that are not in its memory for one call at a time, and gives the others no list meanwhile.
The list has no certificate. A gateway can hide a move until the next sync, as before, and can test a guess of another device's payment by omitting the others.

**Limit.** A device that is no server, and whose last sync or sale is over 120 epochs old, waits 3 epochs for its running sync and then issues. Refusing would
stop the sales of every phone with a slow first sync, and a probe would add a query to them.
