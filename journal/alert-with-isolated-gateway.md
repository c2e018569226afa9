# One cut-off gateway suppressed a page

Found by a model that tested operations, with a real Prometheus. Settlement was paused for 160 s without a page.

**Cause.** `NetworkProblem` needed every gateway to agree, and two other rules took the minimum of all. A cut-off gateway reports only
`nodes_unreachable`, and its figures are old.

**Fix.** A recording rule lists the gateways that are cut off or have a failed disk, and all three rules leave them out.

**Test.** The cases "paused settlement beside a gateway" of `deploy/alerts.test.yml`; the file failed first.

**Cost.** None.
