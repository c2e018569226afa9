# `POST /v1/payrolls` paid a repeated row twice

- **Found by:** A model that read the code, and one that reproduced it.
- **Symptom:** Two equal rows paid 1,800.00 for a wage of 900.00.
- **Cause:** Only the file reader refused repeated rows.
- **Fix:** The API refuses a row that repeats another in address, amount and memo. Files keep their own check, because their other
  columns can tell two equal wages apart.
- **Tests:** `check_payroll_and_sweep` in `crates/cli/tests/http_client.py`.
- **Cost:** Two equal wages for one address need different memos in the API.
