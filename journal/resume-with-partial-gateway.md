# A gateway with `followed_shards` blocked the resume of other shards

- **Found by** a model that tested the operator's tools.
- **Symptom.** The nodes logged that a running gateway did not answer.
- **Cause.** An answer without a tip of the chain counted as no answer.
- **Fix.** It counts as height 0.
- **Test.** `waits_for_a_gateway_and_imports_the_blocks_that_only_it_holds`.
- **Cost.** None.
