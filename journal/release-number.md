# Upgraded nodes reported release 0.2.0

Found by a model that tested operations. `status --nodes` could not show which nodes were upgraded, which several upgrade steps
require.

**Cause.** The version had not been raised.

**Fix.** The programs report 0.3.0.

**Test.** None of its own. The devnet tests compare the reported release with the package version.

**Cost.** None.
