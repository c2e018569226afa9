# A network of 0.1.0 with a mistyped account could not be upgraded

Found by a model that tested the operator's tools. One opening account was no curve point, and all 30 nodes of 0.2.0 exited. The
account is part of the network id, so no edit helped.

**Cause.** A check for new networks ran whenever a network file was read.

**Fix.** Only `genesis assemble` checks the accounts.

**Test.** `reads_a_genesis_with_a_mistyped_account`.

**Cost.** None known.
