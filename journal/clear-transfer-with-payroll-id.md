# `send-clear` with a payroll's id paid on every repetition

- Found by: a model that tested the clients.
- Symptom: two runs of `send-clear --id 2027-01` made two transfers, although `--id` only continues one.
- Cause: the command accepted any id that has parts, and the planner looked only for part 0, which a payroll lacks.
- Fix: the check that refuses a payroll's id for a single payment covers clear transfers, even if every wage has failed.
- Test: `clear_transfer_with_the_id_of_a_payroll_is_refused`.
- Cost: one query; not measured.
