# An upgrade hid an unpaid wage

Found by a model that tested the payroll fixes. A wallet of schema 8 had a refunded wage whose row was removed, and a coworker's later
wage of the same amount. After the upgrade the payroll was `paid`, and the wage could be paid twice.

**Cause.** The first fix took any later equal amount for the same wage at a corrected address. Schema 8 stored both cases alike.

**Fix.** The guess is removed. A wage whose address was corrected before the upgrade stays listed until `mark-paid`.

**Test.** `payrolls_of_schema_version_8_have_their_true_state`.

**Cost.** One `mark-paid` and its fee for each wage whose address was corrected before the upgrade.
