# Open: two timing leaks of a scan wallet

A model that reviewed the wallet found both by reading. The options below were assessed, not built.

| Leak | Why it stays | Test, expected to fail |
|---|---|---|
| Two scans whose durations round to different pauses have different request times | The pause must cover the scan, whose duration has no bound. A longer minimum moves the boundary and delays every sync | `request_times_do_not_depend_on_duration_of_slow_scan` |
| A gateway that serves nothing after a payment's block sees a same-shard payer return, and a cross-shard payer wait | The wallet cannot tell that from an outage. An equal wait would hold every same-shard `send` until its timeout whenever the zone or the root is down. `--wait saved` has no such leak | `withholding_gateway_does_not_learn_the_destination` |

The second leak cannot be closed. A payer that learns nothing after its block must either return or keep asking. Returning always would
report an unsettled cross-shard payment as done, and waiting always would stop same-shard payments whenever the root is down.

The first can be closed for `serve` and `watch`, and is not: their download would have to run as one task across polls, with the scanner
behind it, so that no request waits for a commit. A command that scans and then submits or exits always acts after its scan, so for it only
a fixed pause above every possible scan would do.
