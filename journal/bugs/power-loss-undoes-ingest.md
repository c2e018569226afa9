# After a power loss, ingest was minutes behind its own blocks

At 10,000 transfers/s all machines lost power. The chains were healthy 14 s after the restart, and the operators only after 51 s. 10,034 waits and 1,289 syncs failed.

**Cause.** An archive synced its blocks every 8 epochs, but its trees never, and the chains' states only when a table of the store was full. The root's state came back 350 blocks old. Ingest announced
that state, so the processes behind it started there. It then skipped to a checkpoint, and they read everything in between by queries, which recover every tag on one core.

**Fix.** One task syncs the trees, the blocks and then the states of all chains every 2 epochs. The histories also open in parallel, because ingest took 3 to 10 s to start with a cold cache.

**Test.** `the_states_of_the_chains_become_durable_without_a_further_write` cuts the store's journal at its last sync. No test covers the trees' sync or the time of the start.

**Cost.** Every 2 epochs, one sync for each history, each tree and the store. The followers wait for the store's.
