# The nodes of a benchmark network do not trust its gateways

A full-size run showed it. With `--tls`, no call of a node to a gateway succeeded, so those runs never used that source of blocks and configurations.

**Cause.** The generator gave its authority's certificate only to gateways.

**Fix.** Nodes get it too.

**Test.** `nodes_trust_the_authority_of_their_gateways`, which failed before.
