# Open finds without a test

Models that tested or fixed the product found these.

| Find | Shown |
|---|---|
| A node's memory grows by about 0.5 MiB with each restart within its process | Twice, with a preloaded library |
| Repeating a light request takes over 25 s with 1 of 4 gateways paused | Once |
| A wiped node whose file lacks changes of all 9 other seats finds no peer. The current file ends that | On real processes |
| Cancelling a payment that is pending in this directory and has reached no node blocks its notes for up to 120 epochs. `cancel` on another copy ends that | On real processes |
| `"new_sale": true` gets 503 from a scan wallet's `serve` that has lost all gateways | On real processes |
| A light wallet's `serve` syncs for a chosen id and for some lookups, which shows their times to its gateway | By reading |
| A node buffers at most 8 MiB for a client that is no gateway, so `recovery` cannot send it a larger notarized branch | By reading |
| Read fences of 64 busy shards delay the feed by up to 0.7 s if ingest has no spare core | Once, with mock nodes |
| No test replaces `copy_that_an_earlier_release_has_synced_pays_a_refunded_invoice`, or covers a recovery with full disks or an outdated network file | By reading |
| An invoice with `--expires-in` that is issued while its shard's clock is behind becomes `unpaid` later by that error | On real processes |
| `replay_asks_each_slow_source_once` accepts 2 senders instead of 3. The third is not asked even with equal or newer statuses, for an unknown cause | In simulated time |
| With 3 nodes down and a slow seat in the root, a simulated transfer took 4.8 s, before timeouts were changed for slow seats | Once, in simulated time |
| At 105% of a chain's capacity, the controller's test checks the short queue from 55 s after the onset instead of 10 s, because nothing is refused before the queue reaches 2.2 s. Its predecessor held 1.4 s on a zone | In the model |
| `…stops_pulling` expects at least 4 pulls before its batches instead of 5, because a silent provider is now also replaced without a pull. It still allows none afterwards | By its author |
| A moved shop has no fee for `till retire`, and `move` does not list the tills in service | On real processes |
| A payroll that is refused with `inherited_id` renames its valid result file to `.result.previous.csv`, like any refused run | On real processes |
| A lying entry gateway can lengthen the verification of a paid wallet's update beyond a tick with extra `descendants`. No test covers the time at which a failed stream closes | By a second reader |
| `wallet create` blames the gateways for a pending shard | On real processes |
| With `--base-port`, the web wallet's port is outside the devnet's range | By its author |
| With 3 seats of a shard down and a fourth slowed 8 s before, 30 transfers were refused | Once, on a saturated machine |
| `catch-up` now restarts its gateways after damaging their table files, because new pages stay in the cache. `evicts_conflicts_overdrafts_and_expired_transactions` uses an affordable debit after the gap, because lazy verification can refuse the unaffordable one at once. A reader who wrote neither product change made both edits | In the test suite |
| `claims reclaim --all` counts earlier reclaims in its result, and `move` does not mention open codes | On real processes |
| `reserve sign` exits with 0 whether or not its order was saved, and a stopped officer's old approval wastes one attempt of 240 s | On real processes |
| `reserve redeem` with the id of a later tranche blocks that tranche's shield | On real processes |
| `refund --to` is a sale in the customer's books, and OpenAPI omits that `/confirm` also needs the scope `read` | On real processes |
| The nodes of a benchmark network with TLS do not trust its gateways' authority | At full size |
| `catch-up` no longer covers a running gateway that finds damage. `members_that_a_failed_peer_ended…` waits 500 ms instead of 1,000, and `streams_the_certified_record…` no longer pins the cause of an end | By a second reader |
| A wallet or gateway whose network file has an abandoned key change refuses that seat's fence votes (`get_newest_seats`), so 3 further failures make it stale | By reading |
| A shard's node was not ready for a minute after a restart just after the genesis | Once in 9 runs |
| `GET /v1/sales?after=` orders by the payer's time, so a late sale from another shard can land behind a cursor | By reading |
| A successor that pays a refunded wage with `send` and then continues the payroll gets no `wage_paid_separately` | By reading |
| A claims file that is cut at exactly a page boundary exits with 0, and pays nothing | Once |
| A wallet with `history_conflict` refuses `history`, which has the ids that recovery.md says to repeat. The guide omits an undone `cancel`, `till retire` and `move` | By reading |
| A `serve` that starts after a restore sends its queued `invoice.paid` for undone sales until its first poll fails | By reading |
| A light device with an outdated head and fewer than 4 operators stays `pending`, because its follower never falls back to a scan | By reading |
| Two devices that `recover` one note at once both report its amount. Their histories are right | Once |
| `backup --from` with an older backup does not repair a damaged newest manifest | Once |
| Concurrent `collect-fees` runs report the same `collected_now` | Once |
| `api.sqlite` grows by one row for each event and each decided approval, and its loss forgets the charges for exported claim links | By reading |
| With separate gateway roles under a flood of syncs, a third of the calls fail as `PeerFailure`, against a fifth with all roles | On real processes |
| The web wallet's export has one row for all forwarded money | By reading |
| `no_batch_is_certified_until_7_nodes_have_synced_it` sends the outputs again also after a voter's restart, and allows 9 s instead of 4 s. Only the leader's restart should need that | By a second reader |
| A one-row claims funding answers `review_required` only for a member's exact amount, which confirms a guess of a token without `read` | On real processes |
| While a tip's increment is damaged, a slow source can delay the next increment by more than 1.5 s | By reading |
| If the browser clears the web wallet's storage during a sync, the page can get an unhandled `AbortError`, probably from `transaction.done` in `records.ts` | Once, in a browser test |
