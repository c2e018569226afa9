# Work that is not in the product

Commit 8c402dd holds a web wallet, faster settlement and a faster path for members. CI refused it, so it is merged without its
changes. Only fixes are ported from it, each with its own failing test.

It left two faults unfixed. Seed 1580 of its simulation halted a zone, with several nodes lacking block 1; two halts of that kind were
found here and fixed. Seed 1012 stalled a shard for 12 s, probably through timeout backoff after a partial restart. At d9b5e93 the
same seed delays a shard's block by 4.4 s and two transfers to 3.8 s, and the cause is not established.

It also has an unported fix for restores and light wallets after wrong dates, in its `journal/wallet-dates.md`.
