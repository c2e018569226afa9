# A day or a counter in a payroll's id counted as the next month

- Found by: a model that tested the fixes of the wallets.
- Symptom: one file was paid twice with `--yes`, under `05.01.2027` and `06.01.2027`, or `run1-2027-01` and `run2-2027-01`.
- Cause: the month was the first number up to 12 anywhere in the id.
- Fix: it is the number after the year, or else the only such number.
- Test: `ids_name_the_next_or_the_same_month`.
