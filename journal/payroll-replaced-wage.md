# A refunded wage was paid again after a `send`

- **Found by:** A model that read the code, and one that reproduced it.
- **Symptom:** After two smaller sends, or one to another request of a light wallet, the repeated payroll paid 900.00 again.
- **Cause:** The guard knew only one send of the exact amount to the exact address, and ran only before the confirmation.
- **Fix:** Any later payment to the address stops the run, and so does the wage's amount to an address outside the file. The check
  runs again after the confirmation. `--repay-refunded` records the clerk's decision.
- **Tests:** `later_payment_to_the_worker_stops_the_retry`, `retry_of_another_payroll_with_an_equal_wage_stops_nothing`.
- **Cost:** Repeating a payroll after the next one needs the flag. No wallet can link another amount to another address of the
  worker.
