# A chosen id could take an internal form

Found by a model that tested 0.4.0. A payroll under `claims:2027-01` got no review. A payment under `claims:set:1` counted as a funded row,
so a `spend` token funded codes far beyond `--approval-above`.

**Cause.** The id's prefix decided whether a payroll was reviewed. The quote subtracted every payment with a page's id, and the run then
paid by another plan.

**Fix.** `chosen_id.rs` refuses internal forms unless they name an existing payment, after a sync. The caller states that a payroll is a
page of codes. A funding plan compares each row with the saved codes, and its run pays no page more than the plan has priced.

**Test.** `chosen_id_takes_an_internal_form_only_to_name_a_payment`, `another_payment_with_the_id_of_a_page_funds_no_row`.

**Cost.** New ids that start with `claims:` are refused. Rows of a pending payout count as due in the quote.
