# `claims fund` paid another read of the file than it had checked

Found by a model that tested 0.4.0. Rows that were appended or edited during a run were funded, although `--total` had not covered them. A
file that was cut at a page boundary passed too.

**Cause.** Each pass read the file anew, and nothing compared the reads.

**Fix.** The check keeps a digest of each page, which every later pass verifies before it uses the page.

**Test.** `rows_that_change_after_their_check_are_not_funded`, `killed_and_concurrent_runs_fund_each_row_once`.

**Cost.** One more pass over the file.
