# One paused gateway failed the audit of a healthy network

Found by a model that tested the operator's tools. Half of the audits reported a stalled chain.

**Cause.** The healthy gateway was asked once, for half an epoch, and the paused one then used up the timeout.

**Fix.** A chain is stale only after a round of requests that began after the timeout. A failing audit takes one round longer.

**Test.** `a_chain_is_stale_only_if_no_source_extends_it_after_the_timeout`.

**Cost.** One more round of requests before a chain is reported as stale.
