# `move` did not mention tills and open claim codes

- **Found by** models that tested moves on real processes.
- **Symptom:** after a theft, tills kept paying the stolen wallet, and its mnemonic could still reclaim the codes.
- **Fix:** the report has `active_tills` and `open_claim_count`.
- **Test:** `move_reports_the_open_codes_and_the_tills_that_it_leaves`.
