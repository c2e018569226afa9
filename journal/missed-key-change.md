# A node that missed a key change blocked its peers and panicked

- **Found by** two models, of which one tested the operator's procedures and one reviewed the code. A node with an old network file
  reported `no_quorum` once the new key signed, and after a restart panicked in a loop with `floor finalization must verify`.
- **Cause.** Recovery verified certificates with the changes that it had learned, and consensus only with those of the network file.
- **Fix.** Consensus uses the learned changes, and restarts when the node learns another. A node does not vote while its head needs an
  unknown change or its own key is replaced, and logs that. It blocks the sender of an invalid message only after 4 epochs, so that a
  correct sender can first announce the change.
- **Test.** `nodes_that_have_missed_a_change_of_their_committee_learn_it_and_vote` in `crates/node/tests/cluster/key_change.rs`.
- **Cost.** A Byzantine member is blocked after 4 epochs instead of at once. A change now takes effect on all nodes once 4 have it.
