# After a move without a fee, both wallets paid one id

- **Found by** a model that reviewed the moves.
- **Symptom:** `move` failed because the old wallet was empty. The new wallet paid an id, and after new income the old directory paid it too.
- **Cause:** every move without a stored transaction let its directory pay again, although the successor had the ids and was in use.
- **Fix:** after a move that has lacked only the fee, the directory pays nothing but that move. It still issues requests, so it can get the fee.
  A move that fails with an error leaves it working, as before.
- **Test:** `wallets_of_a_move_without_a_fee_pay_an_id_once`.
- **Cost:** whoever gives such a move up must restore the old mnemonic into a new directory.

## Other copies

`other_copy_of_a_move_without_a_fee_pays_no_id_of_the_successor` stayed open: a restore of the old wallet paid the same id, because copies
share only the ledger, and the old wallet could write nothing there. Two remedies had been rejected one by one. Together they have neither drawback.

| Option | Verdict |
|---|---|
| The successor sends the old wallet a notice | Rejected. It spends no head and no lock, so a copy with known notes can pay without reading it |
| Only refuse ids in the successor | Rejected earlier. It would pay no invoice until someone paid the old wallet |
| Only let the successor supply the fee | Rejected earlier. A thief can take it, again and again, and the successor may have no money yet |
| Refuse ids, and supply the fee once | Chosen. The refusal gives safety, also if a thief takes the fee. It ends with the first `move` after either wallet has money, and a wallet without money pays nothing anyway |

- **Tests:** that test, `wallets_of_a_move_without_a_fee_pay_an_id_once` and `successor_supplies_the_fee_of_a_move_once`.
- **Cost:** such a move costs the successor three fees, or four if it is light. A thief can get one fee and one minor unit.
- **No fix can exist** while neither wallet has a fee. Nothing is then written, so every other copy of both wallets has exactly the state that it
  would have without the command, and must pay as it would then. The command fails, and both of its directories refuse ids.
  `other_copies_of_two_empty_wallets_pay_an_id_once_after_a_failed_move` is expected to fail.
  A marker in the requests that the two directories issue afterwards would pass that test, but money to any earlier address would still show nothing.
  Only a transaction without a fee could, and anyone could send those without limit.
