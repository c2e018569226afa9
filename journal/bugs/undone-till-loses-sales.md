# A till whose addition was undone took payments that its shop never found

- Found by: a model that tested restores of 0.4.0.
- Symptom: after a restore of the network, the imported till showed `paid` for sales that no command of the shop could find or spend.
- Cause: a shop scans for a till from the block that adds it, and a till never checked that the ledger has that block.
- Fix: a till key names the height and the nullifier of its addition. On a shard with a recovery record, the import fetches that block, and
  fails with `till_undone`. A directory that has synced past the addition already fails with `history_conflict`.
- Test: `key_of_a_till_that_a_recovery_has_undone_is_refused`.
- Cost: the key is 42 bytes longer, and 0.4.0 cannot import it. A key that 0.4.0 printed cannot be checked.
