# A claims file was funded again under another id

Found by a model that tested 0.4.0. Both codes of each member were redeemable. After a move, the new wallet's dry run listed the funded rows
as due.

**Cause.** Nothing compared two sets, and the dry run planned only pages that this wallet had started.

**Fix.** Rows that another set has funded and not reclaimed need `--approve`, and so does the first set after a move. The plan checks the id
of each page with a due row, so the dry run fails with `inherited_id` too.

**Test.** `rows_of_another_set_need_an_approval`, `successor_does_not_call_the_rows_and_wages_of_its_predecessor_new`.

**Cost.** A plan with due rows reads the codes of all other sets. Above 100,000 due rows it compares an even sample.
