# A gateway could lengthen the verification that only a paid wait runs

- Found by: a model that read the lazy verification of updates. Nobody has shown it on real processes.
- Symptom: with enough extra `descendants` in an update, a paid wallet's verification outlasts the tick after which it makes its next request.
- Cause: a wait verifies an update at once only if it has a record, and the gateway chooses how long that takes.
- Fix: a proof with over 16 descendants is a check, which every wait runs.
- Test: `unpaid_wait_verifies_a_long_proof`.
- Cost: one verification for each such update.
