# The status page counted a paused node as voting

- **Found by** a model that tested the operator's tools: the page had 7 voters 12 epochs after one of them was paused.
- **Cause.** A report waits one epoch for a node, and then used the node's last answer for up to 20 epochs. Nothing asked the node between two reports, so the first report after a pause had the answer from before it.
- **Fix.** An answer counts for 5 epochs. The 20 were for nodes that need over an epoch to answer; those are now polled until the next report, for up to 20 epochs.
- **Test.** `the_first_report_after_a_pause_does_not_use_an_old_answer`.
- **Cost.** At most one more health request in each epoch to a slow node, while reports are read.
