# A refusal advised paying a payroll twice

Found by a model that tested the clients. A file without `--id` that had a refunded wage could not be repeated after a later payroll.
The error advised a new id, which paid the other workers again.

**Cause.** Every due row was tested for being a correction, also one that this id had already attempted.

**Fix.** A refunded row belongs to its payroll, and is checked only for a replacement.

The refusal of a partly paid file names its own id.

**Test.** `refunded_wage_of_a_derived_id_is_repaid_after_a_later_payroll`.

**Cost.** None.
