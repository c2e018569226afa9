# An export destroyed a wallet

Found by a model that tested payroll files. `history --csv` and `payroll --result` replaced `wallet.sqlite`, a link or a pipe with the
CSV file, and exited with 0.

**Cause.** Every write renamed a temporary file over its path without looking at what was there.

**Fix.** Every write goes through `resolve_output_path`, which follows a link, and refuses a wallet's file and whatever is not a
regular file.

**Test.** `output_replaces_no_wallet_file_link_or_pipe`.

**Cost.** A link, a pipe or a device is not replaced, so a script that relied on that needs another path.
