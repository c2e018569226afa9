# Four changes to consensus were merged at once

Timeout notices with rounds, detached zone blocks, the admission controller and the start without hashing were each tested on their own
branch. On the merged code, 4 of 1,375 tests in simulated time or without a devnet failed. No test's limit was changed for them.

| Test | Cause | Fix |
|---|---|---|
| The fuzzer of messages | A seed lacked a new field of the status poll | The seed has it |
| Simulation seed 11 | A node reported that it votes while its start bound barred it, so a key change restarted the next node too early | It reports that only after its bound |
| A jump on a busy zone, 3,069 ms | The surge limit trusted the best of many short measurements | It trusts two thirds of that rate |
| Selective gossip, a view timeout of 102 instead of 100 ms | An honest view took 50 or 51 ms, depending on the schedule. No added step was found | A voter asks the leader for missing parts after 1 ms instead of 2 |

The last two fixes were not measured on real processes. The shorter wait can add requests for parts that gossip would have brought.

Before that merge, `replaced_keys_vote_and_their_certificates_name_their_changes` failed at 55d79a8 with "a full history", and seed 11's
test failed too. The first passes on the merged code, and with 32 other seeds. The replaced node starts about 250 blocks behind, and
beyond 256 it installs a snapshot. The test then stopped three peers and expected a full history 2 s later, before the backfill had ended.
With 800 ms of load for each restart instead of 700 it failed in 2 of 2 seeds. It now waits for the backfill before it stops the peers.
