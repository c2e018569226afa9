# Asking a second operator after one epoch

## Problem

With one of 5 operators paused, a fifth of the new wallets waited 3 epochs for their first checkpoint. In the trial of the full-size run, 11 of 200
payments settled after 3.1 to 3.6 s, and the payee's p99 was 3,630 ms. The limit is 3 epochs.

## Options

| Option | Verdict |
|---|---|
| A timeout of 1 epoch | Rejected. A slow link would fail at every operator |
| Always ask two operators | Rejected. A second operator would see every member's IP address |
| Also ask the next operator after 1 epoch, and keep waiting for the first | Chosen, for checkpoints and submissions. On a slow link the first usually still wins |

A submission counts as answered with its first event, because a gateway that is cut off from the nodes still opens the stream. The loser also
becomes the last peer, or the wait would lose another 1.25 epochs to it. Through a proxy, the delay is the proxy's timeout.

The price is that a link whose first reply takes over an epoch shows its IP address and its transaction to a second operator. That took 3 epochs before.

## Result

One trial with simulated proofs, on a machine with a load average above 100: all 300 payments settled within 2.5 s, and no step failed. An invoice had a p99 of
1,270 ms instead of 3,020, the payee 2,280 ms, and the payer 2,150.

## Why the payer finishes after the payee

A payer's `settled` waits until the root reports that every healthy shard has minted the payment, so that its length shows no destination. That is one more
pass from the slowest shard through its zone to the root. In the same trial the medians were 647 ms until the payer had the root's certified decision,
697 until the payee showed `paid`, and 994 until `settled`.
