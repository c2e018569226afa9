# Open finds without a test

Models that tested or fixed the product found these.

| Find | Shown |
|---|---|
| Two copies issue one id and amount with different memos: the customer gets `invoice_already_paid`, and the shop says `open` | Once |
| A centred title directly above the header of a payroll with several money columns needs `--amount-column` | In a dry run |
| With all gateways paused, a light wallet's payroll can exceed `--timeout` by two request timeouts | By reading |
| The end of a zone's catch-up refuses some transfers that would have waited only 0.8 to 2 s | In simulated time |
| A node's memory grows by about 0.5 MiB with each restart within its process | Twice, with a preloaded library |
| `GET /v1/payments?after=` does not report that a `saved` entry was refunded | By reading |
| A resume passes every view before the first views of key changes: 1,000 took under 10 s, and 100,000 was not run | On real processes |
| A gateway that reaches 1 to 6 nodes of an advancing chain calls it stalled | By reading |
| A view-only copy cannot clear the `unknown` of an earlier release's payroll | By reading |
| While the root and the shop's shard are both stalled, a new invoice can expire before it can be paid | By reading |
| `serve --sweep-above` below 7 is never reached, and `serve` exits after a database lock of 60 s | By reading |
| A proxy that takes over 10 s to connect fails a scan wallet's first probe | By reading |

## Tests that lost strictness

Models that had not written the changes read them, and found these.

| Test | No longer checks |
|---|---|
| `payrolls_of_schema_version_8_have_their_true_state` | That a migrated payroll becomes `incomplete` |
