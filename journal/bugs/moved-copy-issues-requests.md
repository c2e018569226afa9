# A second device of a moved wallet still issued addresses and requests

- Found by: a model that tested 0.4.0.
- Symptom: `address` and `request` succeeded on a device that had not synced since the move. After a theft, that sends money to the stolen
  mnemonic.
- Cause: `address` read only the store, and a light wallet's request only moved the cursor, which shows no transaction of the wallet.
- Fix: `address` updates the wallet first. A light wallet syncs before each standing request and its `request` command before each invoice.
  Without a gateway, both still issue. `GET /v1/balance` of a moved wallet has no address.
- Test: `device_that_has_not_synced_since_a_move_issues_nothing`, `wallet_without_a_gateway_still_gives_its_address`. A light server or web
  app that has synced learns of the move only by its next sync: `running_light_copy_issues_no_invoice_just_after_a_move` is expected to
  fail.
- Cost: each `request` and `address` command of a light wallet cost a sync, which [a probe](request-downloads-the-tail.md) has replaced. `address` waits up to 30 s for silent gateways.

## A running device

`serve` now probes its head before each new sale, through the call that the command uses. A server's other invoices each cost a whole sync, so
the probe adds no new kind of load. `light_server_issues_no_invoice_just_after_a_move` shows it. A tester of that fix found
that every sale then took 11 to 17 s with 1 of 4 operators silent. After a failed probe, a server now skips the probes until a sync succeeds
(`failed_probe_is_not_repeated_before_the_next_sync`), so only the first sales of an outage wait. The web wallet issues the invoices of the peak,
and stays open. These options for it were compared by reasoning:

| Option | Verdict |
|---|---|
| A lease: a device probes if its last sync is over 60 epochs old, and `move` returns only after that time | It passes the test. But the same invoices are issued at the same times, and every light move takes a minute longer |
| Look up the head in the wait | The wait starts after the invoice is shown |
| With its checkpoint, the device downloads 3 bytes of the first nullifier of each transaction of its shard since the last sync, and probes only after a match | Private, and needs no query. It costs about 28 kB for each invoice at the peak (derived: 312 transactions/s for 30 s). It needs a new gateway call and index, and is the next thing to try |
