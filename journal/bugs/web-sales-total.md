# The web wallet's sales ignored refunds, and did not state their age

- **Found by** a model that tested 0.4.0.
- **Symptom.** The day's total included refunded money. A sale that was paid after "Next sale" stayed under "Unpaid requests".
- **Cause.** The total added only incoming amounts. Only the invoice on the screen is watched.
- **Fix.** The total and each sale show their refunds. The sales screens state the time of the last sync, and have a refresh button. A sync at "Next sale" was rejected, because its time would depend on a payment (LIGHT-8).
- **Tests.** `sales.spec.ts`.
- **Cost.** None.
