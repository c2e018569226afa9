# A resume waited for a block that the voters had in their logs

- **Found by** a model that tested the operator's tools.
- **Symptom.** After 7 lost disks and a power loss, the nodes asked for a newer backup, which did not exist. Release 0.2.0 resumed.
- **Cause.** The new check against the parent compared its height with the executed head. Only consensus, which needs the resume, finalizes a logged block again.
- **Fix.** Other chains also report the view of the newest block that they cite. If that is below the resume view, no resumed node can vote against it, so it may be above the head. The heights of logged blocks would not do, because they can belong to an abandoned branch.
- **Test.** `resumes_when_only_three_logs_have_the_delivered_blocks`.
- **Cost.** The first start after an upgrade reads 64 blocks more. [A later fix](resume-without-logged-block.md) stores the view, and checks the logs.
