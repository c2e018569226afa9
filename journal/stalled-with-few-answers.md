# An observer that reached 1 to 6 nodes called an advancing chain stalled

- **Found by** a model that fixed the same mistake for an observer that reaches no node.
- **Symptom.** The status page had `chain_stalled` for a chain whose recent blocks its gateway had verified.
- **Cause.** A node that did not answer the observer counted as one that does not vote.
- **Fix.** With fewer than 7 answers, a recent certified block counts until 4 nodes answer that they do not vote or have no quorum.
  The problem is then `nodes_unreachable`, which is critical too. No node is safe to stop.
- **Test.** `a_chain_with_a_recent_block_is_not_stalled_because_few_nodes_answer`, which failed first.
- **Cost.** After 4 nodes stop, the problem is `nodes_unreachable` until the others notice or the last block is old. Not measured.
