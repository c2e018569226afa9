# One late operator stopped all syncs

A run of 32 shards with 116 syncs/s showed it. One operator's feed fell 2 to 10 s behind, and all 1,747 later syncs timed out while the sync machines had idle cores.

**Cause,** from the counters and the code; no local run reproduces the whole collapse. Four syncs in five have that operator in their group. Each entry gateway waited 4 epochs and more
for its manifest, anew for every wallet. With the wait for the window that passed the wallet's 6 epochs, so wallets blamed their entry gateway and kept the late peer. Syncs then outlasted
the 10 s for which windows were cached, and rebuilt them. The late operator's own tables grew in bursts, so it also offered further windows, which every peer had to build.

**Fix.** An entry gateway remembers a peer whose manifest took 1 epoch longer than its own. For 8 epochs it names that peer in a sync's first call, provided that 4 other operators are
available. It offers the newest seal only after a whole epoch without growth. With 2 windows in an epoch instead of 3, each stays cached for 16 s.

**Test.** `a_late_peer_is_named_at_once_only_if_the_wallet_can_replace_it`. **Cost.** Every 9 epochs, the syncs of about one epoch try the late peer again and lose up to 1 epoch. A wallet whose
entry gateway is the late one still waits up to 3 epochs for its fence or checkpoint.
