# After a restore, an absent employee who returned with another address was a joiner

- **Found by** a model that reviewed the payroll review.
- **Symptom:** `--yes` paid the new address.
- **Cause:** only unread payrolls after the previous one made a joiner unchecked. An employee who was absent from that one is in an earlier one.
- **Fix:** a joiner is unchecked while any absent address has been paid only by files that the directory has not read. `review.unread_ids` names the
  last payroll of each such address, and one dry run with any of its files suffices.
- **Test:** `restored_directory_does_not_call_a_returning_employee_new`.
- **Cost:** after a restore, a month with a joiner needs `--approve` until those files are read. A month without one does not.
