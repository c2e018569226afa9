# A repeated resume halted the chain

- **Found by** a model that tested the operator's procedures. One operator missed `--allow-resume`, so only 6 nodes voted. After the
  second attempt, each node that had resumed panicked at every start with `LOG-2: simplex sends vote=... before it has synced its journal`.
- **Cause.** The nullify vote of the resume view is in the log's floor view, so opening the log dropped it. Simplex replayed it from its
  journal and signed it again without a sync, and the log took it for a new vote.
- **Fix.** The check of outbound votes needs no record of a vote up to the floor. The durable bounds permit no other vote in that
  view. The log's contents do not change, so a node that is in the panic loop recovers with the new program.
- **Test.** `a_second_attempt_completes_a_resume_that_one_operator_has_missed` in `crates/node/tests/cluster/resume.rs`.
- **Cost.** None.
