# A gateway with a full disk had no metrics

Found by a model that tested operations. `/metrics` was 503, so no alert named the disk, and `status` called the gateway unreachable.

**Cause.** The stand-in for a failed server had only the three probes.

**Fix.** It also serves the health metrics, and for a gateway `GetHealth`. A node that waits to restart is still unreachable for
`status`, because its report needs a head.

**Test.** `committees_survive_failed_and_damaged_disks`. Its new steps were not run without the fix; the script was.

**Cost.** None.
