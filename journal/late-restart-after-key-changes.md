# Four key changes without a restart invalidated real blocks

- **Found by** a model that tested the operator's tools.
- **Symptom.** Operators applied 4 changes to the network file, and restarted the nodes only after the first views. The chain then halted, or a new node refused 31 real blocks.
- **Cause.** The running nodes kept signing with 4 replaced keys, which rule SEAT-6 takes for a forgery. No command checked for that.
- **Fix.** `propose` and `approve` ask the nodes for their changes, and refuse a further one unless 4 nodes of other seats have one of the last 3. Then no quorum runs without them.
- **First fix.** It refused only if 7 nodes answered without the changes. A model that tested it passed it with new addresses and one stopped node: the old nodes of moved seats are never asked, and silence counted as a restart.
- **Rejected.** Accepting such blocks: a verifier cannot tell them from those of a thief with the old keys.
- **Test.** `a_fourth_change_waits_until_no_quorum_runs_without_the_first`.
- **Cost.** From the fourth change on, both commands wait up to 3 s for silent nodes. An offline signer, or a committee with fewer than 4 running nodes, needs `--assume-restarted`.
- **Still open.** If the proposer and all 7 approvers are offline and declare a restart that has not happened, or use release 0.2.0, nothing refuses the change. An offline machine has no way to check it. Blocks that were signed that way stay invalid.
