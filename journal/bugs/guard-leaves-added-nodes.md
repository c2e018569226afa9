# A devnet's guard leaves the nodes that a growth has added

Two models found it: every test of a growth left its added nodes running.

**Cause.** The guard read the list of processes when it started.

**Fix.** It reads the list again when it stops them.

**Test.** `guard_stops_the_nodes_that_a_growth_has_added`.
