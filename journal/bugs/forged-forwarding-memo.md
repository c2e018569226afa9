# A forged memo blocked a wallet for good

- **Finder.** A model that tested 0.4.0.
- **Symptom.** A holder of the viewing key paid 0.05 with the memo of a move. Every id, invoice and payroll then failed with
  `move_incomplete`, also after a restore or a move.
- **Cause.** The memo's MAC needed only the viewing key, successors inherited the state, and no command ended it.
- **Fix.** The MAC needs the mnemonic. The markers of 0.4.0 are deleted and ignored. A stolen wallet adds no marker after its move has
  ended, and `move --close-incomplete` ends one that came before. [The options](../moving-a-wallet.md#after-040).
- **Test.** `memo_from_a_holder_of_the_viewing_key_restricts_nothing` and `thief_cannot_block_a_successor_for_good`.
- **Cost.** A move that 0.4.0 left unfinished no longer restricts other copies of its successor, until it is repeated.
