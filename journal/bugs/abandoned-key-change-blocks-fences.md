# A key change that was never applied made a wallet stale

- **Found by** a model that worked on the gateway, and kept as an expected failure.
- **Cause.** A wallet verified a fence with the keys after all changes in its network file, while the nodes signed with the keys in effect.
- **Fix.** A fence needs the keys after the changes that a certificate has shown to be in effect, and after all but the last 3 of the file (FENCE-3).
- **Rejected.** A request that names the wallet's keys changes three messages, and shows a gateway which network file the wallet has.
- **Tests.** `a_wallet_with_an_abandoned_key_change_verifies_the_fence` and `a_fence_has_at_most_three_keys_that_the_network_file_replaces`.
- **Cost.** A replaced key counts among the 3 faulty members until the wallet has seen a certificate that names its change, even if its file has that change.
  That already held for blocks (SEAT-5), and for every wallet with an older file.
