# A light wallet's wait and checks missed settled payments

Found by a model that tested light wallets. `request --wait` exited with 1 and `stale: false` for an invoice that was paid before its
table page left the window, or under a counter above 0. The model that fixed it reproduced two more cases in `watch` and `serve`: a
payment that left the window while the home shard could not mint, and a burst of 60 payments, of which 31 checks showed 31.

**Cause.** A check looks up a few tags in the last 30 epochs. A wait ran nothing else, and `watch` synced only every 300 epochs.

**Fix.** A wait starts and ends with a complete sync, and its checks rotate through all counters. If the final sync fails, the result
is an error or `stale`. Every polling wallet syncs each 30 epochs. A sync that starts when the checks are saturated would be cheaper,
but its time would show the gateway when the wallet was paid.

**Tests.** `crates/light-wallet/tests/light_wallet/waiting.rs`.

**Cost.** Two syncs for each wait, and ten times as many in `watch` and `serve`. Traffic and gateway load were not measured.
