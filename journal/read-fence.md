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

## Details as of release 0.4.0

### Read fences

For each shard, the gateway batches wallets' nonces at most every 50 ms, and asks all 10 nodes to sign the batch
(rule FENCE-2). A process collects at most 250 batches per second, so with 64 busy shards a nonce waits for up to
256 ms. A shard without a syncing wallet costs nothing. A gateway that reaches fewer than 7 nodes of a
shard serves its blocks, but no fence, so wallets get theirs from another gateway.

### What an answer covers

Every sync starts with a read fence, by which 7 nodes prove that the wallet has everything that its shard
had saved before the command or request began. No clock takes part.

| Key | Meaning |
|---|---|
| `as_of` | The answer includes everything up to the home shard's block with this height. It is `null` in an error. |
| `final` | The ledger prevents any change of the outcome: the payment is settled or cancelled, or the invoice is paid or unpaid. Only a later invoice of the same order can still make it `paid_late`. A paid payroll is not final, because a revision can add wages. A history entry is final once its own status cannot change. |
| `stale` | The wallet has no fence: the shard is stalled, or every gateway is behind or unreachable. |

| In a stale wallet | The answer is |
|---|---|
| A payment or payroll whose outcome is not final, or an invoice that lacks its amount | `wait` |
| `payroll`, also a dry run | The error `stale`. `--allow-delay` still pays wages that are due |
| A lookup of an id that the wallet lacks | The error `stale`, or that of the sync |
| `request --id`, also with `--recover`, for an id without a request or a payment | The error `stale`. `--new-sale` needs no fence |

In a scan wallet's `serve`, a lookup, a balance and an invoice with a chosen id wait for the next fence, which takes up to 0.2 epochs and
a round trip. Final answers and `new_sale` do not wait. A light wallet's `serve` answers a balance and a `wait` at once from its
last check, so those can lack newer payments than `as_of`; it is `stale` once it has had no fence for 10 epochs.
