# A stopped zone took every new gateway out of service

A model wiped all gateways while one zone was down. Payments and syncs worked, but `/serving` answered 503, and `status` said that phones see no payments.

**Cause.** `no_blocks` was critical for any one chain, although `stalled` is critical only for most.

**Fix.** It is only incomplete once the gateway has waited as long as for a stalled chain, unless the chain is the root, a node has shown a block of it, or most chains are stale.

**Test.** The rows of `no_blocks` in the gateway's table of `crates/health/src/tests.rs`.
