# A failed sync was reported as an unknown payment

- Found by: a model that checked clients' records against the promises.
- Symptom: without gateways, `payment --id` said `unknown_payment` for an id that another copy had paid. `requests --id` had the same fault.
- Cause: the lookup's error replaced the sync's.
- Fix: the sync's failure is reported. A stale wallet answers `stale` instead of `unknown_payment`, and `wait` instead of `unpaid`, also over HTTP.
- Test: `lookup_after_failed_sync_reports_the_failure`.
- Cost: no final negative answer while the wallet's shard is down.
