# Open finds without a test

Models that tested or fixed the product found these.

| Find | Shown |
|---|---|
| A node's memory grows by about 0.5 MiB with each restart within its process | Twice, with a preloaded library |
| A wiped node whose file lacks changes of all 9 other seats finds no peer. The current file ends that | On real processes |
| No test replaces `copy_that_an_earlier_release_has_synced_pays_a_refunded_invoice`, or covers a recovery with a full disk of the vote log | By reading |
| With 3 nodes down and a slow seat in the root, a simulated transfer took 4.8 s, before timeouts were changed for slow seats | Once, in simulated time |
| At 105% of a chain's capacity, the controller's test checks the short queue from 55 s after the onset instead of 10 s, because nothing is refused before the queue reaches 2.2 s. Its predecessor held 1.4 s on a zone | In the model |
| A lying entry gateway can lengthen the verification of a paid wallet's update beyond a tick with extra `descendants`. No test covers the time at which a failed stream closes | By a second reader |
| With `--base-port`, the web wallet's port is outside the devnet's range | By its author |
| With 3 seats of a shard down and a fourth slowed 8 s before, 30 transfers were refused | Once, on a saturated machine |
| `catch-up` now restarts its gateways after damaging their table files, because new pages stay in the cache. `evicts_conflicts_overdrafts_and_expired_transactions` uses an affordable debit after the gap, because lazy verification can refuse the unaffordable one at once. A reader who wrote neither product change made both edits | In the test suite |
| A shard's node was not ready for a minute after a restart just after the genesis | Once in 9 runs, and in none of 40 simulated ones |
| With separate gateway roles under a flood of syncs, a third to a half of the calls fail as `PeerFailure`, against a fifth with all roles | On real processes |
| A stopped officer's old approval wastes one attempt of the treasurer, of 240 s | On real processes |
| A light request takes 7 to 11 s with 1 of 4 gateways paused, and a light server's first `new_sale` took 17.6 s | On real processes |
| A device that issued a standing request before its first payment keeps its own address. Both count for the id | On real processes |
| A stale wallet answers `unknown_till` for a till of another copy, and its `send --dry-run` prices an id that is paid | Once each |
| The upgrade forgets a rejected approval of `all`, and codes that 0.4.0 has redeemed stay sales in the books | Once each |
| After a thief has taken the fee that a successor supplied, `move` advises to pay either wallet, but paying the new one cannot help | Once |
| `status` had not reported an operator's paused ingest partition after 12 s | Once |
| A restarted serving process does not rebuild the receipt leaves of its tail, so a wait could miss a payment in a partly minted tick | By reading |
| A survivor with over 4,096 certified blocks beyond the restore point can leave the cut older than necessary | By reading |
| `backup --from` cannot read another backup whose own newest manifest is unreadable | By reading |
| A running serving process makes `recovery network` need `damaged`, and a paused gateway slows a restore by 100 s | Leads of a tester |
| The soak allows 16 to 128 MiB of growth plus the change of the caches, which is looser than 3% for a process below 533 MiB. `catch-up` counts `peer_late` as its injected fault, which a healthy slow peer can cause | By a second reader |
| `two_moved_nodes_connect…` waits 120 s instead of 5, `no_batch_is_certified…` does not limit its leader's restart, and `a_late_peer_is_named_at_once…` no longer shows that the other peers have answered | By second readers |
| A successor with over 7 notes keeps several after its sweep, so a copy that syncs just before the record of the ids might pay one again | By reading |
| `.ci/check-upgrade` still expects the last release's audit to refuse the upgraded network, which that of 0.4.0 does not. In the same run, `send --all` left 0.01, perhaps as a note that is not worth its sweep | Once |

## Finds that are no bugs

| Find | Reason |
|---|---|
| `claims reclaim --all` counts earlier reclaims | The result is the total of the set, so a repetition after an error gives all of it |
| Concurrent `collect-fees` runs report the same `collected_now` | It is what has arrived during the command, whoever sent it |
| A refused payroll renames its result file | A script must not read an old result as that of the refused run. The file is kept |
| `"new_sale": true` gets 503 without any gateway | That server could not see the invoice's payment either |
| An invoice that is issued while its shard's clock is behind becomes `unpaid` later | It errs towards waiting, as REQ-2 requires |
| A node buffers only 8 MiB for `recovery` | Its limit is 64 MiB, which `any_client_can_send_the_largest_recovery_request` shows |
| `…stops_pulling` expects 4 pulls instead of 5 | The number only shows that pulls occur. The test now allows none in any batch |
