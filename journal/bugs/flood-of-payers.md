# A serving process with too many payers served almost none

Found with `measure_payers`. One core serves about 1,000 payers/s. Of 2,000/s, only 2,681 of 12,000 finished within 3 s, and none was refused.

**Cause.** The server shed only requests that had waited in a busy socket. Every wallet has a new connection, so the excess waited in the
runtime's queue, where nothing saw it.

**Fix.** A server measures its scheduling delay, and under a lasting one closes new connections before their handshake.
[gateway-costs.md](../gateway-costs.md#overload) has the design and the figures.

**Test.** `refuses_connections_only_under_a_lasting_overload` covers the decision. Only the measurement shows the failure, because it needs real load.
