# A running server of the earlier release kept writing to a converted wallet

- Found by: a model that tested 0.4.0.
- Symptom: sales that a `serve` of 0.3.0 recorded after the conversion were in the balance, and missing from `sales` and `statement`.
- Cause: the migration did not exclude other processes, and the book entries were filled only once.
- Fix: a migration needs SQLite's exclusive lock, so it fails while any other process has the wallet open. Schema version 13 derives all
  book entries again, which repairs such wallets.
- Test: `wallet_that_another_process_has_open_is_not_converted`, `statement_of_a_migrated_history_ends_with_the_balance`.
- Cost: the first unlock after the upgrade reads the whole history once.
