# Open finds without a test

Models that tested or fixed the product found these.

| Find | Shown |
|---|---|
| After two copies' equal clear transfers were killed, the loser's repetition is refused once with `status: settled` | On real processes |
| Two copies issue one id and amount with different memos: the customer gets `invoice_already_paid`, and the shop says `open` | Once |
| A payment to a light wallet's `address` makes `request --recover` of that amount fail, and 16 calls of `address` make the next standing request linkable | On real processes |
| A centred title directly above the header of a payroll with several money columns needs `--amount-column` | In a dry run |
| A last worker without an address, whose wage is the sum of the others, counts as the totals row | In a dry run |
| A node exits if a disk error keeps it from removing `node.key.resume` | On real processes |
| With all gateways paused, a light wallet's `send --timeout 10` took 61 s | Once |
| The status page counted a paused node as voting for 12 epochs | Once |
| While the root and the shop's shard are both stalled, a new invoice can expire before it can be paid | By reading |
| A light wallet's `POST /v1/requests` does not sync before it checks that the id is unpaid | By reading |
| `serve --sweep-above` below 7 is never reached, and `serve` exits after a database lock of 60 s | By reading |
| `committee propose` and `approve` ask nodes without the private authority; `--current-view` avoids that | By reading |
| A proposal that is edited to format version 1 has unsigned addresses, and gets only a warning | By reading |
| A proxy that takes over 10 s to connect fails a scan wallet's first probe | By reading |
