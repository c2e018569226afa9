# A gateway that reached no node reported every chain as stalled

- **Found by** a model that replayed the status page's cases in a browser.
- **Symptom.** The page said "4 of 4 chains stalled" and "No quorum advances", while payments settled.
- **Cause.** An observer counted as cut off only if its root block was old too. Since gateways take blocks from each other, it no longer is.
- **Fix.** A chain with a recent block of which no node answers has the problem `nodes_unreachable`, and is not stalled. `chain_stalled` says that it is the observer's finding.
- **Test.** `a_chain_with_a_recent_block_is_not_stalled_because_no_node_answers`.
- **Cost.** A committee whose 10 nodes stop at once has that critical problem for 5 epochs before it has `chain_stalled`.
