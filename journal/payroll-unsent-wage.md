# An unsent wage was paid twice

Found by a model that fixed the payroll. An interrupted run left a wage unsent, the clerk paid it with `send`, and the repeated payroll
paid it again.

**Cause.** Only refunded wages were compared with later payments.

**Fix.** A due row is refused if a single payment has reached its address since this directory's last run of the payroll. Another copy
does not know when that was.

**Test.** `later_payment_to_the_worker_stops_an_interrupted_payroll`.

**Cost.** A repeated payroll reads the wallet's other payments; not measured.
