# `/ready` was 200 on a node that did not vote

- **Found by** a model that tested the operator's tools.
- **Symptom.** With a clock 3 s behind, `/ready` was 200 and its body said "the node does not vote". Maintenance relies on that probe.
- **Cause.** `wrong_clock` was a warning.
- **Fix.** It fails `/ready`. The checker compares only the probe's claim about the history with the node's blocks.
- **Test.** `assesses_a_node`.
- **Cost.** None.
