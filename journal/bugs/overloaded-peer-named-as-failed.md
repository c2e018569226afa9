# An overloaded peer was named as failed

A model's test of 0.4.0 flooded two operators with manifests, and a third of the calls ended in `PeerFailure`. Wallets then tried every other peer and entry
gateway, which multiplied the load and showed their addresses to further operators.

**Cause.** An entry gateway reported every call without an answer alike.

**Fix.** It remembers for 2 epochs which operators have refused a call, itself included. It names an overloaded peer only while 4 operators are neither
overloaded nor silent, so that a replacement can succeed. Otherwise it refuses the call, and the wallet backs off. One peer that always claims an overload
is therefore still replaced.

**Test.** `an_overloaded_peer_counts_as_failed_only_if_the_wallet_can_replace_it`.
