# A payroll was `unpaid` while another copy paid it

Found by a model that tested clients. A copy whose run had been killed said `incomplete` while another copy paid the rest.

**Cause.** Only a copy that had never run the payroll allowed for a run elsewhere.

**Fix.** A directory records the wages that it builds. While a wage is unsent or failed, any other wage within the anchor window gives
`preparing`. A copy cannot know of a run that has not saved a wage yet.

**Test.** `copy_with_an_interrupted_run_waits_while_another_copy_pays`.

**Cost.** One row of 32 bytes for each wage, in wallet schema 10.
