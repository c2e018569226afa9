# Open finds without a test

Models that tested or fixed the product found these.

| Find | Shown |
|---|---|
| Two copies issue one id and amount with different memos: the customer gets `invoice_already_paid`, and the shop says `open` | Once |
| A centred title directly above the header of a payroll with several money columns needs `--amount-column` | In a dry run |
| A node exits if a disk error keeps it from removing `node.key.resume` | On real processes |
| With all gateways paused, a light wallet's `send --timeout 10` took 61 s | Once |
| While the root and the shop's shard are both stalled, a new invoice can expire before it can be paid | By reading |
| `serve --sweep-above` below 7 is never reached, and `serve` exits after a database lock of 60 s | By reading |
| A request for a whole block has the timeout of `Timer::Fetch`, and not the longer one of docs/timing.md | By reading |
| A resume accepts a cited block below its view without checking that a log has it, and would then stall without naming the cause | By reading |
| A proxy that takes over 10 s to connect fails a scan wallet's first probe | By reading |

## Tests that lost strictness

Models that had not written the changes read them, and found these.

| Test | No longer checks |
|---|---|
| `quota_admits_each_view_of_the_range_once_in_any_order` | Deleted; `BlockExchange::admit_message` has no unit test |
| `stalled_parent_refuses_nothing_and_its_catch_up_only_what_would_be_late` | That a refusal during the catch-up was needed |
| The test of a root's correction with block version 2 | The voter's verdict; it calls only the helper |
| `payrolls_of_schema_version_8_have_their_true_state` | That a migrated payroll becomes `incomplete` |
| The simulation's coverage assertion | Its first seeds alone; 8 added runs also count |

Three new tests were eased before they passed: a shared link from 1.7 to 2.5 times the traffic, a view timeout from 100 to 106 ms, and
the gap after a partial restart from 3 to 7 s.
