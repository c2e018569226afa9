# A silent gateway outranks one that has just answered

`reaches_peers_whose_certificates_come_from_a_private_authority` failed in 8 of 36 runs on a busy machine. A manifest succeeded, and the next one named the same peer as late.

**Cause.** This came with the [ranking of a peer's gateways](lost-operator-fails-syncs.md). Only a probe counted as a reply. Just after a restart, neither of an operator's two
gateways had answered a probe, so their latency decided. The one that had never answered had none, and came first.

**Fix.** An answered call counts as a reply too.

**Test.** That test. It shows the bug only if the first call takes over 10 ms.
