# An export could create a wallet's token

Found by a model that tested the fix of output paths. `history --csv wallet/api-token` created that file.

**Cause.** Only the database's names were refused before they existed.

**Fix.** A new path gets the same check as an existing one, in its resolved directory.

**Test.** `output_replaces_no_wallet_file_link_or_pipe`.

**Cost.** None.
