# A ceremony command replaced a file that appeared while it ran

Found by a model that tested the operator's tools. Two runs with one `--output` both succeeded, and one transcript was lost.

**Cause.** The path was checked minutes before the rename.

**Fix.** The rename itself fails if the path exists.

**Test.** `a_file_that_appears_while_a_command_runs_is_kept`.

**Cost.** An existing output must be moved away first.
