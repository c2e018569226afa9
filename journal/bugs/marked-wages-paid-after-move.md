# A successor paid wages that the old wallet had marked as paid

- **Finder.** A model that tested 0.4.0.
- **Symptom.** Every wage and every mark of a payroll was refunded in an outage. After a move, the same file and id paid all wages again.
- **Cause.** The inheritance skipped every entry whose status was not live, while a refunded mark counts as paid everywhere else.
- **Fix.** The inheritance derives from `IntentState`.
- **Test.** `successor_refuses_a_payroll_whose_marks_were_refunded`.
- **Cost.** None.
