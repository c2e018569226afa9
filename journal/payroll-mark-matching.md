# A mark absorbed a bonus, and a marked wage was paid again

- **Found by:** A model that tested payroll.
- **Symptom:** With the marked row removed, the worker's bonus was reported as `paid_otherwise`. With its address changed, or with
  a row added to a file without `--id`, the marked wage was paid.
- **Cause:** A mark matched any row of its address, was not missed when no row matched, and did not count for a derived id if it
  was refunded itself.
- **Fix:** A mark has the amount and memo of its wage, and is matched and missed like a settled wage. Refunded wages count for a
  derived id.
- **Tests:** `mark_absorbs_no_other_wage_of_its_worker`, `marked_wage_is_not_paid_to_another_address`,
  `refunded_wage_is_not_paid_under_another_derived_id`.
- **Cost:** A marked row must stay in its file while any wage is due.
