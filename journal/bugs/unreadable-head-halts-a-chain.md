# Nodes that started with an unreadable history never finalized again

- **Found by** the simulation of 0.4.0, with seeds 5398 and 5441. Each left a zone halted with all its nodes in the phase `Voting`.
- **Cause.** Marshal needs the head's block as the parent of each proposal. A node that could not read it fetched it from a peer, but the archive dropped the copy, because the store "had" that height. The next lookup failed in the history, and marshal never fetches a block at its floor again. So the node notarized the next block and waited for its parent forever, even after the history was repaired. Both seeds had only 7 correct voters, so one such node was enough. The restored machines only lowered that number.
- **Fix.** The archive keeps the head's block in memory, from the history, from marshal's fetch or from the finalizer.
- **Tests.** `nodes_that_start_with_an_unreadable_history_vote`, and both seeds in `seeds_that_have_failed_keep_every_promise`.
- **Cost.** One block of memory for each node.
