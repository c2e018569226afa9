# Open finds without a test

Models that tested or fixed the product found these.

| Find | Shown |
|---|---|
| The end of a zone's catch-up refuses some transfers that would have waited only 0.8 to 2 s | In simulated time |
| A node's memory grows by about 0.5 MiB with each restart within its process | Twice, with a preloaded library |
| Repeating a light request takes over 25 s with 1 of 4 gateways paused | Once |
| A new gateway cannot read a stopped zone's pruned blocks, because its restarted nodes serve no head | By reading |
| A wiped node whose file lacks changes of all 9 other seats finds no peer. The current file ends that | On real processes |
