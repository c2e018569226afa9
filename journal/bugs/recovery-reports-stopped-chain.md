# `recovery network` reported a stopped network as running

A model that tested 0.4.0 ran a second restore with the proposals of the first. The command printed "The network is running again." while no
node voted.

**Cause.** A chain counted as running if its head named the record and was after its first view, which a restored head is.

**Fix.** A chain runs only if 7 nodes vote and its head has advanced during the command. That is also checked for each chain without a proposal. If
4 nodes have lost their logs since the record, the error says `Propose again`.

**Test.** `an_applied_record_does_not_show_that_its_chain_runs`.

**Cost.** A repeated `apply` waits for one block.
