# After a move without a fee, both wallets paid one id

- **Found by** a model that reviewed the moves.
- **Symptom:** `move` failed because the old wallet was empty. The new wallet paid an id, and after new income the old directory paid it too.
- **Cause:** every move without a stored transaction let its directory pay again, although the successor had the ids and was in use.
- **Fix:** after a move that has lacked only the fee, the directory pays nothing but that move. It still issues requests, so it can get the fee.
  A move that fails with an error leaves it working, as before.
- **Test:** `wallets_of_a_move_without_a_fee_pay_an_id_once`.
- **Cost:** whoever gives such a move up must restore the old mnemonic into a new directory.
- **Open:** `other_copy_of_a_move_without_a_fee_pays_no_id_of_the_successor`. Copies share only the ledger, and the old wallet can write nothing
  there. [../moving-a-wallet.md](../moving-a-wallet.md) says why the successor neither pays that fee nor waits for it.
