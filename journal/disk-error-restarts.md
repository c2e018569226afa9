# Disk errors discarded a store, closed a node's ports and ended a gateway

- **Found by** a model that tested storage and recovery. A model that reviewed the code also found the third.
- **Symptom.** Two incidents of `EIO` of 0.5 s, 65 s apart, made a node delete its intact store. At every second full disk a node refused connections. One unreadable sector in `archive` made a gateway exit at each start.
- **Cause.** The node's restart loop kept the time of the first `EIO` and a flag for the full disk across healthy runs. The gateway had its own loop, without a case for `EIO`.
- **Fix.** Both programs use one `StoreVerifier`, which lives for one failure: the server does not restart before the store has been read whole or has failed for a minute. A stand-in answers the probes meanwhile, with `restarting` or `disk_full`.
- **Test.** `committees_survive_failed_and_damaged_disks` (`fail_every_start_of_three_servers`), `only_a_missing_file_or_a_minute_of_eio_is_damage`.
- **Cost.** The port is still closed while a start opens the store. No speed was measured.
- **Follow-up.** A model that tested the fix found that `EIO` in the history still ended a gateway's first start, because the history reported it as another kind of error. It no longer does. A node still exits if it cannot remove `<key_file>.resume`.
