# A resume passed below blocks that a node stored but could not execute

- **Found by** a model that looked for the mistake of [a gateway with a damaged store](resume-with-a-damaged-gateway-store.md) in the node, and by one that tested the operator's tools, which lost a settled payment in 2 of 8 runs.
- **Symptom.** All logs were lost. The only node with the newest blocks had also lost its store and an earlier part of its history. The chain resumed at that gap, without a warning, sometimes even after a gateway had filled it.
- **Cause.** A node reported the height of its state, and ignored the stored blocks above it.
- **Fix.** Such a node neither resumes nor answers the resume of others, and logs the height that it holds.
- **Test.** `does_not_resume_below_stored_blocks_that_a_node_cannot_execute`.
- **Cost.** If no copy fills the gap, the resume waits until the operator wipes that node's data directory.
