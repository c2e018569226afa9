# A light wallet's prompt repaid a wage that another device had paid separately

- **Found by** a model that tested the clients.
- **Symptom:** a refunded wage was paid by `send` on another device while the payroll's prompt was open. Confirming it paid the wage again.
- **Cause:** the run looked for such payments once, before the conflict of its head had made it sync. The rounds repeated only some checks of the plan.
- **Fix:** each round repeats all of them, and so does a transaction that is planned after the wallet has learned of another payment.
- **Found after that fix** by another model: the first version ended the round instead. Beside a queue of other payments, 16 such rounds then ended the run.
- **Tests:** `confirmed_run_repays_no_wage_that_another_device_has_paid_since_its_plan`, `repetition_waits_its_turn_beside_unrelated_payments`.
- **Cost:** a repetition ends with `wage_paid_separately` if a payment during it may replace a due wage. After any other payment, it reads the history in each round.
  A first run does neither.
