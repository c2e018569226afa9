# Record passes waited behind reads from ingest

- Found by: a model that stopped the root for 40 s at 2,500 member payments/s on 32 shards.
- Symptom: after the root's return, no serving process ran a pass for 35 s. They refused 400,000 streams for their load, and ended as many as `entry_failed`.
- Cause, inferred from the counters: passes over tail tables took seconds each, because they queried a slow ingest. They held every permit of their priority,
  which record passes and the opening of cohorts shared. The waiting passes counted as utilization, so the limit on slots fell to its minimum.
- Fix: record passes and the opening of cohorts never wait for a permit. The dispatcher and the quotas already bound them.
- Test: `pass_runs_while_other_tasks_hold_every_permit_for_waits`, which got no answer before.
