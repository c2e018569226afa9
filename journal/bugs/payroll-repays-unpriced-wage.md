# A payroll paid a refunded wage that its plan had not priced

- **Found by** a model that tested the clients.
- **Symptom:** `serve` paid a wage again after its approval was rejected, and charged nothing. A prompt could likewise show less than was paid.
- **Cause:** the plan saw the wage in transit, so nothing was due. The run synced again, and only then selected the refunds to pay again.
- **Fix:** the plan selects them, and the run pays no other wage again.
- **Test:** `run_pays_no_wage_that_was_refunded_after_its_plan`.
- **Cost:** a wage that comes back during a prompt needs one more run.
