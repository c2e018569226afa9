# An audit of more than an hour failed on a correct ledger

- Found by: a model that reviewed the code.
- Symptom: `stale_chains` with PRUNE-2 for blocks that gateways had pruned on time.
- Cause: the audit read its clock once, at the start.
- Fix: `AuditOptions::get_time_ms` is read for each segment.
- Test: `accepts_blocks_that_become_old_enough_during_the_audit`.
- Cost: none.
