# A rolled-back machine voted again after its peers had restarted

- **Found by** a model that reviewed the node's safety, by reading.
- **Symptom.** A node's log and store were restored together while its chain was stalled, and its peers restarted. It then entered `voting` below its lost votes.
- **Cause.** Only a peer can reveal such a rollback, and peers kept the votes of others in memory.
- **Fix.** Every batch of blocks also stores a recent vote of each peer, and a status returns it until a newer one arrives. No stored vote is above the stored head, so none outlives a resume that gave it up.
- **Test.** `a_restored_log_is_noticed_after_a_power_loss_of_every_witness`, also with a single witness.
- **Cost.** At most 1.3 kB in each write of blocks, and no further sync. Speed was not measured.
- **Not chosen.** Certificates as evidence: a distant node is in none of them. Votes in the log: that covers the last 32 blocks too, but needs a new log format and a way to withdraw them at a resume.

## What no fix can cover

`a_restored_log_is_noticed_without_a_witness` still requires a failure. There the lost votes have reached only 3 peers, which are down.
The node's disk and the answers of the other 6 are then exactly those of a node that was merely stopped. Such a node must vote, or 3
failures would halt the chain. Only storage outside the machine's snapshot could tell the two apart.

A rollback also goes unnoticed if all witnesses restart and have stored none of the lost votes: those above their heads, which a power
loss lowers by up to 32 blocks. The node then counts as one of the 3 Byzantine members.

That second case is the first one again. A peer cannot sync a vote at the instant of its arrival, so whatever it stores, a power loss can
erase the last vote from every witness, and one vote is enough for a conflict. Syncing more often would only narrow the window. Nor can a
restarted node skip the views that it may have voted in: with 3 nodes down, the current view cannot end without its vote.

Two conflicting certificates need 4 members that vote twice, so up to 3 such nodes, Byzantine ones included, cannot fork a chain.
