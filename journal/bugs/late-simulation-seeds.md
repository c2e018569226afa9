# Simulation seeds with a stopped chain or a late transfer

**Found by** `shardnote-bench simulate --first-seed 40000 --seed-count 2000` at c94bf405. 7 seeds failed. None lost or created money, or forked a chain.
All but 41104 also fail at eba77c2d, so the later fixes did not cause them. They were found too late for release 0.5.0, and **no fix was tried**.
The causes are read from the schedules and the logs.

| Seeds | Faults | Result | Expected failure |
|---|---|---|---|
| 40222 | A zone loses its logs before it has a block | Every proposal ends with `NoBlock`, so the zone stays stopped | `a_zone_without_a_block_recovers_from_lost_logs` |
| 40458, 41005 | Three consecutive leaders of the zone are Byzantine, at the start of the traffic | 3 transfers take 3.4 to 4.7 s | `three_consecutive_byzantine_leaders_of_a_zone_make_no_transfer_late` |
| 40777 | 3 nodes of a shard send but do not receive, while 3 of the zone are down | 1 transfer takes 3.3 s | None of its own |
| 40494, 41104 | All 10 states of a shard with 3 Byzantine nodes are damaged, and it later loses power | The shard resumes after 15.5 and up to 18 s, where the limit is 15 | `a_shard_resumes_in_time_after_damage_to_all_states_and_a_power_loss` |
| 40714 | 3 nodes boot a year behind, and follow their corrected clock while all clocks are 15 s ahead | They ignore the step back (TIME-3), and refuse the others' timestamps until the run ends | `a_node_that_has_followed_a_brief_step_of_its_clock_votes_again` |

Each test replays its seed, so any change of the schedule can hide its bug. A test that passes is therefore no proof of a fix.
