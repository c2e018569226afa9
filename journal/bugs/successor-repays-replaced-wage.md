# A successor paid a refunded wage that it had already replaced with `send`

- **Found by** a model that read the code.
- **Cause:** the search for replacements started at the payroll's first run, and the successor had none. A payroll without a paid wage left no digest at all.
- **Fix:** every unfinished payroll leaves its digest. For such an id, all payments of the successor are compared with the due wages, by address and
  by amount, because it does not know which were refunded.
- **Test:** `successor_refuses_a_refunded_wage_that_it_has_paid_separately`.
- **Cost:** an unrelated payment with the amount of an unsent wage needs `--repay-refunded`.
