# A repeated payroll without names pays a former address

A model that tested the fixes of payrolls found it. December pays address A, January's wage to B is refunded, and February pays A again. Repeating January with `--yes`
from a file without names then pays B.

**Cause.** `has_later_address` in `payroll/review.rs` compares the confirmation with the first wage of each address, and A's is older.

**Open,** without a test. No fix has been tried.
