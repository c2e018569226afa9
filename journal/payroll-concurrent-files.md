# Two copies paid two versions of a file without an id

Found by a model that read the payroll code. Two copies ran different versions of a file without `--id` at once. One lost the race for
a note, planned again, and paid the same workers.

**Cause.** The derived ids differ, and only the start of a run compared its rows with other payrolls.

**Fix.** Each round makes the comparison, in the database transaction that plans it. Two payouts that spend different notes in the same
moment still share no lock: a payout has no input left for one.

**Test.** `concurrent_files_without_an_id_pay_a_worker_once`.

**Cost.** One indexed query for each due row in each round of a payroll without an id; not measured.
