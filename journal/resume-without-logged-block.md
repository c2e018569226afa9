# A resume trusted that some log had a cited block

- **Found by** a model that read an earlier fix of the resume, and one that tested it with disk errors.
- **Symptoms.** After 9 lost logs, the nodes resumed below a block that the zone cited and no log had, and stalled without a message. If a log had the block, but the zone had restarted more than 64 blocks after citing it, they refused. A node exited if `EIO` kept it from removing `node.key.resume`.
- **Causes.** A vote in a later view was taken as proof that the voter had the block. The view of a cited block was only in memory. The removal preceded the loop that retries a start.
- **Fix.** The node asks its peers for the views in their logs, and requires a path from its head to the cited block; otherwise it names the missing height. Stores keep the newest cited block of each chain. The removal is part of the retried start.
- **Tests.** `does_not_resume_below_a_cited_block_that_no_log_has`, `resumes_below_a_cited_block_that_one_log_has_after_a_restart_of_the_parent`, and a row of `committees_survive_failed_and_damaged_disks`.
- **Cost.** A new peer request, which 0.2.0 ignores, so a log counts only on an upgraded node. About 20 bytes for each cited chain in each write of blocks. A parent whose every node has installed a snapshot since the citation still lacks its view.
