# Four key changes without a restart invalidated real blocks

- **Found by** a model that tested the operator's tools.
- **Symptom.** Operators applied 4 changes to the network file, and restarted the nodes only after the first views. The chain then halted, or a new node refused 31 real blocks.
- **Cause.** The running nodes kept signing with 4 replaced keys, which rule SEAT-6 takes for a forgery. No command checked for that.
- **Fix.** `propose` and `approve` ask the nodes for their changes, and refuse a further one while 7 run without the last 3.
- **Rejected.** Accepting such blocks: a verifier cannot tell them from those of a thief with the old keys.
- **Test.** `a_fourth_change_waits_until_no_quorum_runs_without_the_first`.
- **Cost.** From the fourth change on, both commands wait up to 3 s for silent nodes.
- **Still open.** Nothing refuses the change if neither the proposer nor any approver reaches 7 old nodes (a model that tested the fix showed it with new addresses and one stopped node), and blocks that were signed that way stay invalid.
