# `status` passed on a stalled chain when its clock was behind

- **Found by** a model that tested wrong clocks.
- **Symptom.** `shardnote status` exited with 0 for about 10 epochs of a stall. A gateway's probes made the same comparison.
- **Cause.** One block's timestamp near the observer's clock counted as progress.
- **Fix.** `status` asks each gateway until the root's height rises or its block is no longer recent. A gateway reports `stalled` after
  5 epochs of uptime without a new block.
- **Tests.** `assesses_a_gateway`, the last step of `the_manual_leads_to_a_light_payment`.
- **Cost.** `status` takes up to one more epoch on a healthy network, and up to 10 on a stalled one.
