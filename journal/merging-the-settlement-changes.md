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
test failed too. The first passes on the merged code. Its cause was not found, so another order of tasks may bring it back.
