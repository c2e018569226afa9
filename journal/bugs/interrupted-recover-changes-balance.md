# After an interrupted `recover`, the balance had money that the history lacked

- Found by: a model that checked a record of clients against the promises of 0.4.0.
- Symptom: the balance was 107.00, and the statement and the other devices had 100.00.
- Cause: a found note counted at once, and entered the history only with its sweep.
- Fix: the balance omits such a note until then.
- Test: `balance_equals_the_statement_after_an_interrupted_recovery`.
