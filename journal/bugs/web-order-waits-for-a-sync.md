# The web wallet did not continue a confirmed payment while 3 operators ran

- **Found by** a model that tested the clients.
- **Symptom:** after a reload, the page said that the payment continues, and sent nothing. A new payment from the same page settled.
- **Cause:** the stored orders were resumed only after a successful sync, which needs 4 operators.
- **Fix:** they are also resumed after a sync whose gateways have failed. No error of such an attempt ends the order, so it still outlasts a start without a network.
- **Test:** `a confirmed payment continues after a reload while no sync succeeds`.
- **Cost:** an order that cannot be paid shows its error only after the next sync.
