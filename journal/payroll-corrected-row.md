# A new worker's equal wage absorbed a refunded one

Found by a model that tested the payroll fixes. A refunded row was removed and another worker was added with the same amount. The
refunded wage was no longer listed, could not be marked, and was paid again when its row came back. Conversely, a row whose address and
amount both changed left its old wage listed.

**Cause.** The last matching pass took an equal amount for a corrected address. The ledger cannot tell the two apart.

**Fix.** The amount alone decides nothing. The reader reports the columns that name a worker, the wallet stores them for each accepted row
(schema 10), and a new row continues the refunded wage of the same worker and amount. Any other new row that could be the wage refuses the file
until the clerk passes `--correction` or `--keep-refunded`. Only a row with another name and another amount counts as new without a
question. A first version matched by name alone, and a model that tested it lost a wage to a namesake.

**Test.** `new_worker_with_the_same_amount_leaves_a_refunded_wage_listed`,
`refunded_wage_with_a_new_address_and_amount_is_no_longer_listed`. Both were expected failures. Also
`worker_with_the_same_name_leaves_a_refunded_wage_listed`.

**Cost.** One row in the database for each named wage. A corrected address needs an option in a file without names, in the HTTP API,
and in a directory that did not run the payroll.
