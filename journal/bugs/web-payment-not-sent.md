# The web wallet called a payment "Not sent", and then paid it

- **Found by** a model that tested 0.4.0.
- **Symptom.** After a transaction had expired, the history had a failed and a pending row, and the balance had the amount again. A rejected refund had two rows too.
- **Cause.** The overview listed the failed attempt beside the order, which proves another one.
- **Fix.** An order without a live attempt is the payment's only row, in the export too, and the balance excludes it.
- **Tests.** `outages.spec.ts`: a payment whose transaction has failed stays one pending row until it is paid.
- **Cost.** None.
