# A move ignored a payroll that was killed before its first payout

- **Finder.** A model that tested 0.4.0.
- **Symptom.** `move --to-shard` succeeded with no unfinished payroll, although nobody had been paid.
- **Cause.** It examined only payrolls with a wage in the history, and tested their displayed status.
- **Fix.** It enumerates revisions, registrations and wages, and tests for unsent wages, owed refunds and due barriers.
- **Test.** `payroll_that_is_killed_at_any_time_is_finished_or_stops_a_move`.
- **Cost.** None.
