# Long timeouts kept a failed view open

- **Found by** the simulation, with seed 1012.
- **Symptom.** After lost messages and a restart of some nodes, a shard stalled for up to 12 s.
- **Cause.** The restarted nodes had short timeouts and voted to end a view, so it could not be finalized. The seventh such vote waited for a timeout that the lost messages had raised. The same holds for a leader that dies.
- **Fix.** Rule TIME-4 ends such a view on every node. It waits 350 to 700 ms first, so that nodes with equal timeouts still expire together and raise them. That alone left gaps of 12 to 16 s in the test: a restarted node had lost the last certificate and stayed one view behind. So nodes also repeat that certificate every epoch.
- **Dead leaders.** Three of them still cost 4,850 ms, because a peer counts as unreachable only after 3 epochs, and the limit of the test had been raised from 3 to 7 s. Every voter repeats a certificate each epoch, so a leader that is silent for 1.25 epochs, while a quorum is not, has failed too. The limit is 3 s again.
- **Test.** `a_long_timeout_does_not_keep_a_view_open_that_cannot_be_finalized`. Seed 1012 proves nothing: it also passed at e24192e, since every change of the code changes its schedule.
- **Cost.** Not measured. If a proposal is lost and no node restarts or dies, its view still lasts the whole timeout, up to 16 s.
