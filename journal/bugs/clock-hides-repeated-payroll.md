# A clock that was ahead hid a repeated payroll

- **Found by** a model that tested the clients.
- **Symptom:** with a clock 6 days ahead, `--yes` paid a file under another id seconds after paying it.
- **Cause:** the age of a wage was the machine's time less that of its block.
- **Fix:** both times are those of blocks.
- **Test:** `clock_that_is_ahead_does_not_hide_a_repeated_payroll`.
- **Cost:** none.
