# A wait calls a healthy shard behind

- Found by: a model that checked the promises.
- Symptom: after a proof of over 10 epochs, `send` prints that its shard is behind. The payment succeeds.
- Cause: the wait measures the age of the block that the wallet read before the proof.
- Not fixed, for lack of time. The wait must read a new block first; a light wallet's poll of a pending transaction need not read one.
- Test: `wait_after_a_slow_proof_names_no_healthy_chain` requires the failure.
- Cost: none, because nothing changed.
