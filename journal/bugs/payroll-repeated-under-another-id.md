# `--yes` paid a whole payroll again under another id

Found by a model that tested 0.4.0. The plan had a `Warning`, and every wage was paid twice.

**Cause.** The repetition was no finding of the control, and one changed row or an interrupted first run hid even the warning.

**Fix.** It needs `--approve`. [The journal](../payroll-review.md#after-040) has what tells it from the next period.

**Test.** `repetition_is_told_from_the_next_pay_period`, `equal_wages_repeat_a_payroll_within_half_its_period`.

**Cost.** A second daily payroll with equal wages and memos needs one approval.
