# A last worker without an address counted as the totals row

Found by a model that tested fixes. A worker whose wage was the sum of the two others was not paid, and not reported.

**Cause.** Any first or last row with the sum and no address was a totals row.

**Fix.** Without a known label, a row with a name is a wage if its amount is at most 5 times the largest wage.

**Test.** `refuses_a_worker_without_an_address_whose_wage_is_the_sum_of_the_others` failed first.

**Cost.** In a payroll of a few workers, a totals row with an unknown label in the name column needs the label "Total".
