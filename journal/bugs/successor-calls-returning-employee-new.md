# After a move, a returning employee with another address was a joiner

- **Found by** a model that reviewed the payroll review.
- **Symptom:** an employee was absent from the first payroll after a move. The next file had that name at another address, and `--yes` paid it.
- **Cause:** a move passed on no names, and the review suspected the predecessor's payrolls only until the successor had one of its own.
- **Fix:** `move` copies the newest addresses of each name and number into the successor's directory. Another address needs `--approve`.
- **Test:** `successor_notices_the_changed_address_of_an_absent_employee`. Its first version gave all rows one address, so nothing had changed, and
  no fix could pass it. It now has three addresses, and fails without the fix.
- **Cost:** each `move` reads all payrolls. A joiner with the name of a former employee needs one approval.
- **Open:** names are not on the ledger, so a restored directory has none to pass on or to compare. It could only require an approval for every
  joiner, for ever.
