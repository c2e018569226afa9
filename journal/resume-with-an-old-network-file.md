# A resume waited if the wiped nodes' network file lacked a key change

- **Found by** a model that tested the fix of [abandoned key changes](abandoned-key-change.md), which had caused it.
- **Symptom.** After one complete change, 6 or 7 nodes lost their disks and started with the older file. Their resume never ended. A wiped node whose file lacked changes of all 9 other seats found no peer.
- **Cause.** A node adopts a change once 4 nodes announce it. It accepted the keys of fewer than 4 members that knew the change, and the parent, which knew it, announced it only among itself.
- **Fix.** A node also announces each child's last change to that child. Four nodes of the parent already counted as a confirmation.
- **Tests.** `a_shard_and_a_zone_resume_with_a_network_file_that_lacks_their_key_change`, `a_wiped_node_that_knows_no_key_of_its_committee_learns_them_from_the_parent`.
- **Cost.** In each epoch, one small message to each node of a changed child, which release 0.2.0 ignores. A change now also takes effect once 4 nodes of the parent have it in their network file.
- **Still open.** The root has no parent, so its nodes need the current file (`the_root_resumes_with_a_network_file_that_lacks_its_key_change`, an expected failure). Taking a zone's word would let one captured zone impose an abandoned change on the root.
