# A killed `send` of 0.2.0 was paid again after the upgrade

- Found by: a model that tested clients.
- Symptom: the repetition without `--id` in the upgraded directory paid 20.00 for 10.00. A restored copy refused it.
- Cause: the migration took the result of every earlier payment for delivered.
- Fix: it takes none for delivered, because 0.2.0 did not record that.
- Test: `no_migrated_payment_counts_as_delivered`.
- Cost: within 24 hours of a payment that 0.2.0 made without `--id`, a deliberate equal one is refused once.
