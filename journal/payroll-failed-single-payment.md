# A failed payment made a complete payroll `unpaid`

Found by a model that tested clients. `send --id january` failed, and a payroll with that id then paid every wage, but its lookup said
`unpaid`.

**Cause.** The failed payment counted as one of the wages.

**Fix.** Any wage supersedes a failed single payment of its id.

**Test.** `failed_single_payment_is_no_wage_of_a_later_payroll`.

**Cost.** None.
