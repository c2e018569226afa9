# A zone node that could not write its batch journal counted as voting

- **Found by** a model that tested 0.4.0.
- **Symptom.** The node finalized no batch, but was ready. `--safe-to-stop` then permitted a stop that halted the zone.
- **Cause.** The journal's task logged the error and retried forever, and peers count a member by its notarize votes too.
- **Fix.** A failed write restarts the node, like one of the log. Before it votes, a zone node syncs a record to the journal, so it stays `restarting` on an idle zone too. A write that hangs for 4 epochs is the critical problem `journal_stalled`.
- **Rejected.** Counting only finalize votes. By reading simplex, a node signs none once it has seen the finalization, so a healthy node with a slower disk than 7 others would count as failed for good.
- **Tests.** `a_zone_node_that_cannot_write_its_journal_does_not_vote`, and `no_batch_is_certified_until_7_nodes_have_synced_it`, which now requires the restart.
- **Cost.** One more sync whenever a zone node begins to vote. A transient write error costs a restart.
