# Open finds without a test

Models that tested or fixed the product found these.

| Find | Shown |
|---|---|
| The end of a zone's catch-up refuses some transfers that would have waited only 0.8 to 2 s | In simulated time |
| A node's memory grows by about 0.5 MiB with each restart within its process | Twice, with a preloaded library |
| A resume passes every view before the first views of key changes: 1,000 took under 10 s, and 100,000 was not run | On real processes |
| `request --recover` skips the check for a stale wallet; repeating a light request takes over 25 s with 1 of 4 gateways paused | Once each |
| A new gateway cannot read a stopped zone's pruned blocks, because its restarted nodes serve no head | By reading |
| A resume of 6 or 7 wiped nodes waits if their network file predates a key change, and a wiped node whose file lacks changes of all 9 other seats finds no peer. The current file ends both | On real processes |
| A resume waits until the nodes whose logs have a cited block are upgraded from 0.2.0 | On real processes |
| While the root and the shop's shard are both stalled, a light wallet's new invoice can expire before it can be paid | By reading |
