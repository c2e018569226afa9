# A read fence instead of the clock

**Problem.** A wallet was `stale` once its newest block was 10 epochs old by its own clock. Behind gateways that lagged by less, or with a
slow clock, it called a paid order new and another copy's payment unknown. With a fast clock, a scan wallet refused to pay.

**Choice.** Rules FENCE-1 to FENCE-5: 7 nodes sign a batch of nonces with the view of their last finalize vote.

| Option | Why not |
|---|---|
| A shorter clock limit | Any limit leaves a window, and a wrong clock defeats it. |
| Operators confirm the height, as LIGHT-5 does | All operators can lag together, and a scanning wallet has none. |
| Nodes sign their head | Only one node need hold a certificate, so 7 heads can all miss a final block. 7 vote views cannot. |
| A fence of only the votes, about 1 kB | One gateway could pass on 3 huge views of Byzantine nodes. The wallet would then wait for a block that nobody has, and could not tell whom to blame. With the certified block inside, 1.3 to 1.7 kB, a fence verifies at once and yields a height, which the existing failover already handles. |
| Replaced keys count during their transition | A thief of old keys would add to the 3 faulty members. Only the newest known key counts. The gateway uses only keys that its block's certificate shows, so a wallet that lacks a change still verifies. |
| A fence on every shard, to cover saved cross-shard payments | 64 times the cost, and such a payment can still be refunded. Ledger time already keeps its invoice from being `unpaid`. |
| A fence before each payment | It adds a round trip and up to 50 ms, and locks and heads already make an outdated transaction conflict. A scan payer fetches one only if its clock calls the newest block old. |
| One fence in each poll | A slow fence would delay incoming payments, and the rate would follow the block rate. The schedule is a task beside the polls. |

**Wrong guesses.**

- That a passed fence shows a running shard. It shows only that no newer block exists: 7 nodes can answer and still not finalize. Using it
  to date invoices made them expire at once during a stall, and two tests failed.
- That the first poll could fetch its fence after the scan. The request's time then showed the scan's duration, and
  `request_times_do_not_depend_on_duration_of_scan` failed. Every fence outside the schedule now waits for the scan's pause.

**Cost.** One run each of `measure_fence_cost`, with mock nodes and no proofs, at `opt-level = 1` and a load average of about 40.

| Who | Cost |
|---|---|
| A wallet | One call of 1,321 to 1,636 bytes for each sync, and 0.5 to 0.7 ms to verify it. A payment has none. |
| A gateway, for each fence | 0.11 ms at 16,400 fences/s |
| A gateway, for each batch | 1.7 ms, so 2.1 cores while all 64 shards have a syncing wallet in every 50 ms |
| `serve` | 50 clients that wait for their replies create 204 invoices/s with chosen ids. An optimized build without fences had created 1,004. |

The batches dominate at full size. Asking only 7 nodes first, or one stream to each node, would lower that; neither was tried.

**On a devnet** with 3 of a shard's nodes paused, a lookup took 0.5 to 0.7 s and was not stale. With 4 it failed with `stale` after 5.5 s.

**Open.** A light wallet's `serve` still syncs for a chosen id, because only a complete sync finds every payment, and 5 of those in each
epoch would cost the operators far more than the checks. That sync shows the time of the sale to its gateway.
