# At full size, syncs did not recover from a power loss

**Found by** the [sixth run](../member-path-at-the-peak.md) of the member path, at c94bf405. **It is open, and has no test.**

All nodes and operators lost power from second 143 to 149, and started at 156. Payments worked from second 165. But almost every sync that began
from second 155 to the end at 210 timed out. At half the size, none had failed from 13 s after the start.

40,515 waits missed a settled payment. 40,224 ended with an error, and most of those had begun before the start. 291 that began from second 145 to 170 ended as
`open`. A wait may do that for a payment of its last 10 epochs, and the generator does not record how old the payment was. So it is not known whether those answers were wrong.

The cause is not established, because the servers' logs were not kept. The generators were overloaded until second 200, and their wallets run the syncs.
Some ingest machines were still 70% busy a minute after the load.
