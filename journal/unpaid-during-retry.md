# A lookup said `unpaid` during an automatic retry

- Found by: a model that checked clients' records against the promises.
- Symptom: `payment --id` answered `unpaid` while `send` retried after a conflict with another device, and the payment then arrived.
- Cause: only the paying process knew that its call was running.
- Fix: each call holds a lease and a row of `payment_calls`, so every process answers `preparing`, also during its sweeps and waits.
- Test: `other_process_gets_wait_during_automatic_retry`.
- Cost: the commits of [killed-payment.md](killed-payment.md).
