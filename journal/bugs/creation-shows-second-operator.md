# Creating a light wallet showed its IP address to a second operator

- **Found by** a model that tested the privacy of 0.4.0.
- **Cause:** the viewing key selects the entry operator. It depends on the mnemonic, which holds the shard and the first day, and those come
  from a gateway. So the first requests went to random gateways: one for the shard, and another for the checkpoint.
- **Fix:** both requests use one random order of operators. The wallet then draws mnemonics until its entry operator is the one that has
  answered. A restore and an import, whose keys are known, use the wallet's own order from their first request.
- **Rejected:** an order that depends only on the mnemonic's random bits would change the entry of every existing wallet, and a view-only key
  lacks them. The device's clock as the first day would hide payments from a restore if that clock is ahead.
- **Test:** `new_wallet_connects_only_to_its_entry_gateway`, which was an expected failure. It now also draws the shard, and restores.
- **Cost:** with `N` operators, `N` key derivations on average, and `log2(N)` of the mnemonic's 192 random bits. A wallet that is created with
  `--gateway` keeps that operator as its entry.
