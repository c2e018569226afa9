# An id could be paid twice across the upgrade from 0.1.0

- Found by: a model that reviewed the wallet, by reading.
- Symptom: a copy whose gateway was behind could repeat an id that 0.1.0 had paid in one of its last blocks.
- Cause: payments of 0.1.0 spend no lock, so only the history prevents their repetition.
- Fix: a wallet spends a lock only under an anchor of block version 2. By rules TX-7 and BLOCK-5, its history then has every private payment
  of 0.1.0 that can ever be saved.
- Test: `payment_is_refused_until_the_wallet_has_a_block_of_version_2`.
- Cost: payments fail with `shard_not_upgraded` until the wallet has its shard's first block after that upgrade.
