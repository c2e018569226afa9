# One surviving node blocked the restore

A model that tested 0.4.0 followed the guide, which said to start a surviving node as it is. `recovery network` then failed for good with "omits a
cited block".

**Cause.** A survivor's later blocks cite blocks that are lost. Its restored peers fetch them from it as soon as they start, and no record can
have a base below their heads. So a cut in `recovery network` would come too late.

**Fix.** The cut is made before any node starts. `backup --from` reads surviving data directories and other backups like gateways, so its restore points
are the newest consistent cut of all sources. The survivors are then restored like the other nodes.

**Test.** `a_backup_of_version_6_verifies_restores_and_continues`.

**Cost.** A step of the guide changes. A survivor that is started against the guide still blocks the restore.
