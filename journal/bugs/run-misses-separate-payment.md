# A light wallet's prompt repaid a wage that another device had paid separately

- **Found by** a model that tested the clients.
- **Symptom:** a refunded wage was paid by `send` on another device while the payroll's prompt was open. Confirming it paid the wage again.
- **Cause:** the run looked for such payments once, before the conflict of its head had made it sync. The rounds repeated only some checks of the plan.
- **Fix:** each round repeats all of them, and a transaction that is planned again returns to its round if the wallet has meanwhile learned of
  another payment or of an inherited payroll.
- **Test:** `confirmed_run_repays_no_wage_that_another_device_has_paid_since_its_plan`.
- **Cost:** a repetition ends with `wage_paid_separately` if a payment during it may replace a due wage. It then reads the history in each round.
  A first run does neither.
