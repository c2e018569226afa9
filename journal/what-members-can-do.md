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
