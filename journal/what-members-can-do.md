# One sentence says what members can do

- **Found by** models that used the status page in a browser during outages.
- **Symptom.** Shards stayed green under a stalled zone. A stalled shard was said to pause only payments "between shards". A chain
  with 0 of 10 voting nodes read "degraded". The page was green with one of 5 operators down.
- **Cause.** Three places judged health. The `health` crate judged committees one by one, the page's script counted them
  ("1 of 7 chains stalled"), and `status` chose among three sentences by its exit status. None asked what a member can do.

## Options

| Option | Result |
|---|---|
| Derive the sentence from the problem codes | Rejected. `settlement_paused` has the same code for a stalled shard and for its zone, and members can pay only in the second case |
| Add rules to the page's script | Rejected. `status` would need a second copy |
| Classify each shard once, and render the sentence and every card from that | Chosen. A card cannot contradict the sentence, because both come from `assess_shard` |

## Details

- The root's block cannot tell a stalled shard from a stalled zone, since both stop the shard's reports. The page has the nodes' answers.
  `status` without `--nodes` uses the gateways' chain tips, which it does not verify. A lying gateway can thus turn "cannot pay" into
  "only within their own shard". The exit status is 1 either way.
- "Fewer than 7 nodes answer" had been forced into `degraded` or `stalled`, and each was wrong in some case. It is now a condition of
  its own, `unreachable`, and the sentence says that the observer does not know. The evidence that such a chain advances is a recent
  block in the archive, a recent report in the root's block, or the agreement of all nodes that answer.
- Wallets refuse payments between shards from a mint lag of 3 epochs, but `settlement_paused` starts at 5. The sentence follows the
  wallets. The exit status keeps its threshold, and the gap is the warning `settlement_late`.
- `status` counted an operator only if it showed a recent root block, so a root outage also claimed that light wallets cannot sync.
  They can, through the tail of their shard.
- The page replaced its cards every second, which cleared the selection. Keeping the nodes was not enough, because a selected height
  changes too. Selected figures now stay as they are; verdicts always change.
- A failed `fetch` does not say whether the device or the gateway failed. The page blames the device only if the browser reports
  that it is offline, and the gateway only after an HTTP error.

## Details as of release 0.4.0

### What members can do

`shardnote status` and the status page say in one sentence what members can do now. In JSON it is `summary.text`, and `summary.level`
is `ok`, `warning`, `critical` or `unknown`. Sentences about different shards are joined.

| Sentence | When |
|---|---|
| Payments work | No other row applies. The level is `warning` if a node or an operator is down |
| Members of shard 0 cannot pay; Nobody can pay | The shard is stalled, or no gateway has its recent blocks or the root block that it has minted |
| Members of shard 0 can pay only within their own shard | The shard advances, but its zone or the root is stalled, or it mints over 3 epochs late |
| Members of shard 0 have some payments refused | 4 of its nodes, or most gateways, refuse payments for a lack of capacity |
| You can pay, but phones cannot see new payments | Fewer than 4 operators serve light wallets |
| Payments work, but an operator must act | A critical problem that stops no payment yet, such as a nearly full tree |
| The audit has found a violation, so new payments cannot be trusted | An audit of `--audit` reports one |
| The money supply is wrong, so new payments cannot be trusted | The supply check has failed |
| It is not known whether … | The observer reaches no gateway or too few nodes, or a block is ahead of its clock |

Without `--nodes`, a chain advances only if a gateway reports a new block of it while `status` runs. `evidence_age_ms`, and a line of the
text, give the age of the oldest of those blocks.

### The status page

The page starts with what members can do. Each chain's card says what that means there, and names
the nodes that do not vote. In `/status.json` these are `summary`, and a chain's `summary` and `health`:

| `health` | The chain |
|---|---|
| `stalled` | Has no recent block or fewer than 7 voting nodes, or is a shard whose members cannot pay |
| `unreachable` | Appears to advance, but fewer than 7 of its nodes answer this gateway. Also if the gateway can judge no chain |
| `degraded` | Has a node that is not ready, refuses payments, or cannot settle, as under a stalled zone or root |
| `healthy` | Is none of these |

Settlement latency runs from a batch's block to the mint on each other shard that accepts it, by block timestamps and
weighted by transfers. Destinations are hidden, so it covers all shards, and "batches with possible refunds" counts batches whose mask
excludes a shard, whether or not they hold a receipt for it. Counts of transactions and refunds omit the blocks that the gateway
skipped with a checkpoint. The page hides a report that is more than 2 epochs late.
