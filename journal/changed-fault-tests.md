# Second readings of changed fault tests

Reviews of 0.4.0 and of the later fixes listed fault tests that had been loosened, replaced or deleted. A model that wrote none of them
read each change before release 0.5.0. It ran only the tests that it changed, and it made the changes to the promise check, which another model read.

## Changes since 0.4.0

| Test | Change | Outcome |
|---|---|---|
| `no_batch_is_certified_until_7_nodes_have_synced_it` | It waited without a limit for the restarted leader | **Restored** to the earlier 5 s of simulated time, of which it takes 2.04. The batch then has 4 s, as in 0.4.0 |
| `a_late_peer_is_named_at_once…` | A named peer now cancels the other calls, so the test no longer showed their answers | **Restored.** The wallet's next call, with the spare operator, must get all three answers |
| `two_moved_nodes_connect…` | 120 s instead of 5 | As strict. The 5 s were how long an expected failure waited, and it never passed with them. Without SEAT-9 the nodes never connect, so any limit shows that, and a shorter one would assert speed on real processes |
| `catch-up` | `peer_late` counts as an injected fault, although a healthy peer can be late | As strict. A wallet uses 4 of the 5 operators, and replaces a named peer with the fifth. So after any named peer it has called all five, the faulty one included |
| The tests of recovery records | They no longer expect first views that are multiples of 2^40, and one submits its configuration to all root nodes | As strict. They still require one abandoned range for each recovery and a higher view for a later proposal, and `config submit` calls all nodes too. Another reader calls that submission looser, and accepts it for the same reason |
| `wait_shows_a_customer_of_three_concurrent_invoices` | Its successor expects `stale` instead of the payment | As strict for the wrong answer, which is gone. The third wait still cannot show its payment |
| `new_invoice_is_paid_and_spendable_without_a_sync` | It pays under a generated id | Narrower, by [a fix](bugs/light-successor-pays-id-during-move.md) that makes a chosen id sync. The web wallet generates its ids |
| The soak | 16 to 128 MiB of growth outside the caches, instead of 3% of all memory | **Not as strict below 533 MiB, and not restored.** The 3% failed without a leak, because bounded caches fill for a day, and one flush adds 19 MiB to a root node of 75. The new one adds absolute bounds, and found a planted leak of 2 MiB a minute in 60 of 66 processes, and of 1 MiB in 33 ([allocator](allocator.md#the-soak)). A slower leak passes, and no whole soak has run with these limits |
| The promise check's `privacy` | A binary amount that is in only one history file is no violation | Two upgrade runs of two matched such an amount, in the salted checksums of one gateway's history. The second had 615,854 sequences of that form, of which 661 amounts match 0.22 by chance. Those files hold final blocks, so a leak is in every copy: the public control is in 20 histories. A first version also exempted a single vote log, which left 0.04 matches. A second reader found that looser, because a log can hold a block that no other has. Without it, about 0.07 remain (derived). The devnet's supply allows no larger amounts, and a threshold would miss a single leak |
| The promise check's `send --all` | The shop may keep 0.01 | The old expectation was wrong; see [the cause](manual-contradictions.md#send---all-left-001). The sum of all balances and fees must still be exact. A second reader calls it slightly looser, and accepts it |
| The upgrade check | It follows the steps from 0.4.0, and the old audit must pass instead of fail | As strict, by a second reader. That audit fails only after a recovery record of 0.5.0 |
| The unit tests of reported addresses | They follow [a new rule](bugs/moved-nodes-split-their-reports.md) | As strict, by that second reader |

## Changes before 0.4.0

| Test | Outcome |
|---|---|
| The simulation's seeds drew no recovery | Restored by `every_tier_applies_a_recovery_record_under_faults` |
| `replay_asks_each_slow_source_once` expected 2 senders instead of 3 | Restored, after [a fix](bugs/two-slow-sources-end-a-catch-up.md) |
| `…stops_pulling` expects 4 pulls instead of 5 | As strict. The count only shows that pulls occur, and no later batch may cause one |
| The wallet tests' mock clock stops during proofs, so no anchor expired there | **Restored** as a directed test, `payment_whose_anchor_expires_during_its_proof_costs_nothing_and_pays_once` |
| The tests of `--allow-resume` were deleted with it | `a_stopped_chain_recovers_with_replaced_keys` and the tests of restored logs cover its successor. A rollback without any witness looks like a restart, so no test can require that it is noticed |
| `pending_payment_without_id_conflicts_with_its_repetition` and two others were deleted | Not restored. They required that two equal purchases without an id are one payment, which [was the bug](payment-ids-and-cancellation.md). `killed_payment_without_id_is_refused_on_another_copy` covers a saved one |
| Two expected failures were deleted: a skipped tag counter, and a row that another copy has added | Both are limits. A wallet cannot look up every counter, and `recovery_credits_payment_that_skips_a_counter_to_its_request` covers the remedy. A copy cannot know what no transaction holds, and `added_row_counts_once_its_revision_is_saved` covers the rest |
| `finds_a_false_citation_in_a_pruned_block` lost a row | As strict. The root cannot build that block (REPORT-2), and another row has the root cite a forged zone |
| The wallet model has 80 steps instead of 144, and skips corrected addresses | It was committed in that form. The skipped answer is the documented `may_be_withdrawn` |
| The seeded payroll model reaches no `conflict` | A gap, and no change. `payout_that_overtakes_an_amendment_is_a_conflict_until_the_next_one` covers it |
| The controller's test has a fall to 72% of the load, and none to a third | **Not restored.** The controller does not meet the stricter case; [admission](admission.md) says why |
| `replaced_keys_vote…` waits for the backfill | As strict. It then stops 3 peers, and a node without its history would be a fourth failure |
| `check_replaced_history` stops the zone and the gateways first | As strict. Otherwise the nodes continue the old chain, and the fault under test does not occur |
| Three consensus tests and the workloads wait for blocks first | As strict for their faults. The simulation draws faults at starts |
| The gateway's table tests have an epoch of 4 s, and that of unread connections allows 30 s | The shorter times asserted speed on a shared machine. The assertions are the same, and a test on a paused clock has the 3 s. The scrub's test repeats a query only after a measured stall of its process |
| The wrong-clock test uses 1,020 ms | As strict. TIME-8 makes a node that is 1,000 ms behind vote, and the manual now says so |
| `failed_peer_is_not_the_next_entry_gateway` creates a network for each attempt | As strict. The faults and the assertion are the same |
| The final promise runs of 0.4.0 had less load and longer epochs | A record of that release, and no test |

## Weak tests that were not loosened

| Test | Outcome |
|---|---|
| An expected failure of the light wallet matched `GatewaysFailed`, like a broken setup | `chosen_id_needs_one_gateway_after_much_traffic` has its own message, after it has shown that the setup works |
| The backup's tests had no slow source, and abandoned only one chain | Added with the fixes, such as `a_source_that_hangs_with_the_highest_tips_delays_no_block_of_another` and `a_restore_during_an_outage_loses_at_most_ten_seconds` |
| `memtables_stay_bounded_when_writes_outpace_flushes` omits flushed memtables | Unchanged. Only the soak sees those |
| The tests of the IFMA kernel pass without running on other CPUs | Unchanged. They print that, and such a CPU never runs the kernel |
