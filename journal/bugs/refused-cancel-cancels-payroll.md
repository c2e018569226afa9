# `cancel` refused a payroll after cancelling it

- **Finder.** A model that tested 0.4.0.
- **Symptom.** All wages were in transit and arrived. `cancel` failed with `already_paid`, and the repeated payroll with `payment_cancelled`
  and the advice to use a new id.
- **Cause.** The cancellation of a payroll never waited, and a run tested for it before it tested whether all wages were paid.
- **Fix.** A payroll without a due wage waits like a single payment. A file whose wages are all paid succeeds in any case, and the refusal
  of any other states how many are paid.
- **Test.** `payroll_whose_wages_all_arrive_stays_paid_after_a_refused_cancellation`.
- **Cost.** None.
