# `--safe-to-stop` permitted a stop that halted the chain

- Found by: a model that tested the operators' procedures. The case of a lying node was found by reading.
- Symptom: with a hung log volume or a clock error of 3 s on 3 nodes, 10 nodes counted as voting, and the permitted stop of a fourth halted the chain.
- Cause: "voting" meant a node's own phase and a recent head, and "ready" its own claim to hold the history.
- Fix: a node lists a peer in its report only if that peer's votes for recent blocks have arrived, and the assessment counts only nodes that their peers list. A node also reports `consensus_stalled` and `wrong_clock` about itself. `--safe-to-wipe` downloads and verifies 16 random blocks from each node.
- Tests: `crates/node/tests/services/health.rs`, `assesses_a_committee_and_what_is_safe_to_stop_or_wipe`, `a_node_that_only_claims_its_history_fails_a_sample`.
- Cost: a restarted node counts only from its first vote. The report's format is unchanged, so a node of 0.2.0 still lists every peer that answers.
- Limits: a fault shows after 5 epochs (log), 3 to 5 blocks (clock) or 20 views (anything else). A Byzantine node that votes until the check cannot be told from a correct one, so the signatures of these votes are not checked either.
