# Open finds without a test

Models that tested or fixed the product found these.

| Find | Shown |
|---|---|
| A node's memory grows by about 0.5 MiB with each restart within its process | Twice, with a preloaded library |
| A wiped node whose file lacks changes of all 9 other seats finds no peer. The current file ends that | On real processes |
| With 3 nodes down and a slow seat in the root, a simulated transfer took 4.8 s, before timeouts were changed for slow seats | Once, in simulated time |
| At 105% of a chain's capacity, the controller's test checks the short queue from 55 s after the onset instead of 10 s, because nothing is refused before the queue reaches 2.2 s. Its predecessor held 1.4 s on a zone | In the model |
| With `--base-port`, the web wallet's port is outside the devnet's range | By its author |
| With 3 seats of a shard down and a fourth slowed 8 s before, 30 transfers were refused | Once, on a saturated machine |
| `catch-up` now restarts its gateways after damaging their table files, because new pages stay in the cache. `evicts_conflicts_overdrafts_and_expired_transactions` uses an affordable debit after the gap, because lazy verification can refuse the unaffordable one at once. A reader who wrote neither product change made both edits | In the test suite |
| A shard's node was not ready for a minute after a restart just after the genesis | Once in 9 runs, and in none of 40 simulated ones |
| With separate gateway roles under a flood of syncs, a third to a half of the calls fail as `PeerFailure`, against a fifth with all roles | On real processes |
| No test covers the time at which a failed stream of a wait closes | By a second reader |
| The soak is looser than 3% for a process below 533 MiB, misses a leak below about 1 MiB a minute, and has never run whole with its limits | By a second reader |
| `status` had not reported an operator's paused ingest partition after 12 s | Once, and not in two later attempts |
| After a restart of all nodes, 15 moved ones refused connections | Once, before the fix of their reports, and not in 26 later restarts |
| A node and its copy both voted during a partition. The original logged an equivocation, but marked its log as lost only 33 s later | Once, by the promise check |
| One of two concurrent `collect-fees` runs can fail with a reused id while fees arrive | On real processes |
| With two silent operators, a light wallet's `move` had not ended after 76 s | Once |
| The promise check's search for amounts matches by chance in about 1 of 14 runs, and exempts single files below any directory named `history` | By its author and a second reader |
| A refunded invoice payment of 0.4.0 that a copy has synced with 0.3.0 leaves that copy's repetition pending until it expires | In a simulated state |
| The programs hang under `libfaketime`, unlike those of 0.4.0. The allocator is the suspect | By a tester |
| The web wallet's warning of a repeated payment covers only its last 100 entries | By reading |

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
| A stopped officer's old approval wastes one attempt of 240 s | Officers are offline, so a stopped one looks like a drive in transit. The next attempt omits that officer |
| A running serving process makes `recovery network` need `damaged`, and a paused gateway slows a restore | Neither can show that it has no later block. The guide says to stop them first |
| A device that issued a standing request before its first payment keeps its own address | Its holder may have that address already, and both count for the id |
| Codes that 0.4.0 has redeemed stay sales | Their only sign is a memo that any customer can write |
| `send --all` leaves 0.01 in a shop | It is a till's note, which is worth exactly the fee of the sweep that it needs |
| On a full disk, `create` prints a mnemonic and exits with 1 | [The mnemonic must precede the write](bugs/creation-fails-after-its-result.md), and it restores that address |
| Waits end with an error in a power loss although their payment has settled | Their deadline passes before the operators return. A wait with a later one continues |
