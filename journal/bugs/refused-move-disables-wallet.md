# A refused move disabled the wallet

- **Finder.** A model that tested 0.4.0.
- **Symptom.** `move --to-shard` failed while that shard was down. Nothing had moved, but the wallet refused everything with `wallet_moved`,
  and with a clear balance every copy did.
- **Cause.** The successor stayed active after an error, and the shield was saved before anything had checked the destination.
- **Fix.** Every call deactivates a successor for which no transaction is stored, and checks the lag before the shield.
- **Test.** `refused_move_leaves_the_wallet_working`.
- **Cost.** None.
