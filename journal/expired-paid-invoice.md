# A second device called a paid invoice expired

- Found by: a model that checked clients' records against the promises.
- Symptom: a light wallet's second device answered a settled id with `request_expired`, "ask for a new one".
- Cause: a light wallet pays without a sync, and checked the expiry against a history that lacked the payment.
- Fix: an expiry starts a complete sync before it is reported, as a lack of funds does.
- Test: `second_device_reports_payment_of_expired_request`.
- Cost: one sync before that refusal.
