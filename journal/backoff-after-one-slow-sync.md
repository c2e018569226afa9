# One slow sync halted a chain of 7 nodes for up to 24 epochs

- **Found by** a model that tested settlement.
- **Symptom.** After a pause of 30 s and the return of 7 nodes, chains made no block for 8 to 24 s.
- **Cause.** The interrupted sync entered a moving average, which the node applies to every peer. Its backoff rose to the maximum, a dead leader's view lasted 16 s, and no sync in that view could lower the average.
- **Fix.** The sync time is the median of the last three.
- **Test.** `one_slow_sync_does_not_raise_the_backoff`.
- **Cost.** The timeouts follow a slow disk from its second sync. Two consecutive long syncs still raise them until two fast ones follow.
