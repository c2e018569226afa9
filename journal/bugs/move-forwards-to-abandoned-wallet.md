# Income was forwarded to a successor that had been abandoned after a theft

- **Finder.** A model that tested 0.4.0.
- **Symptom.** A repeated `move` paid 699.99 to a wallet whose owner had moved it on from another device.
- **Cause.** The check read the successor's directory, which only the first move synced.
- **Fix.** Every call passes a fence in both wallets first. `--allow-delay` no longer skips that.
- **Test.** `no_income_is_forwarded_to_a_successor_that_another_copy_has_abandoned`.
- **Cost.** One sync of the successor for each call.
