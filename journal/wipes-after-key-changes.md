# Wipes after key changes stopped settlement

- **Found by** a model that tested the operator's procedures. A shard replaced its 10 keys, and the zone's nodes, with their old network
  file, were then wiped in turn. All nodes were ready, but the root certified no further block of the shard.
- **Cause.** A node learned a neighbor's changes only from that committee, whose new keys it refused.
- **Fix.** Nodes announce the changes of adjacent chains to their own committee, and 4 announcements suffice. A node also accepts the
  keys that its chain's state has recorded, so a parent recovers when none of its nodes has the changes.
- **Tests.** `a_wiped_node_learns_the_key_changes_of_a_neighbor_from_its_own_committee` (`cluster`) and
  `a_parent_accepts_the_keys_that_its_state_has_recorded` (`services`).
- **Cost.** In each epoch, one small message to each member for each adjacent committee that has changed.
- **Limit.** No chain records its parent zone's keys, nor a zone the root's. If all 10 nodes lose them at once, they need a current file.
