# A payroll was `unpaid` while another copy paid it

Found by a model that tested clients. A copy whose run had been killed said `incomplete` while another copy paid the rest.

**Cause.** Only a copy that had never run the payroll allowed for a run elsewhere.

**Fix.** A directory records the wages that it builds. While a wage is unsent or failed, any other wage within the anchor window gives
`preparing`. A copy cannot know of a run that has not saved a wage yet.

**Test.** `copy_with_an_interrupted_run_waits_while_another_copy_pays`.

Another copy's retry of a refunded wage counts alike (`copy_waits_while_another_one_pays_refunded_wages_again`). A wallet of 0.2.0 does
not know who built its wages, so `payrolls_of_schema_version_8_have_their_true_state` now expects `preparing`.

**Cost.** One row of 32 bytes for each wage, in wallet schema 10.
