# The status page made false statements

Found by a model that tested the page in a browser. It showed an old latency as recent and hid a long one, labelled partial counts
"since genesis", rounded 0.03/s to 0, called all chains healthy above a critical problem, stayed green while its gateway hung, and
blamed the network when the gateway alone was cut off.

**Cause.** The window ended at the newest block and followed decisions instead of mints. Labels named the intended period, not the
observed one. The headline read only the chains, and the page waited for a request to fail.

**Fix.** The window ends now, follows mints, and reports its real length. Labels say what this gateway has seen. The headline reads the
problems, and a report that is 2 epochs late is hidden. An observer that reaches no node and has no recent block reports only
`nodes_unreachable`. `status-without-light-wallets.md` and `miscounted-voters.md` have its two other cases.

**Test.** The tests of `monitoring.rs` in the gateway, and `status_page_follows_payments_and_faults`.

**Cost.** Not measured.
