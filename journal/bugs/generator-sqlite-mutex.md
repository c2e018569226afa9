# The generator's wallets contended for one mutex of SQLite

- Found by: a run of release 0.4.0 at 100 member payments/s on 32 cores, which collapsed twice after 25 s while a quarter of the cores were idle.
- Symptom: payers lagged by 6 s, and `paid` had a p99 of over 20 s. With the generator on 5 cores, the same member rate passed.
- Probable cause: SQLite counts every allocation under one mutex for the whole process, and the generator has a thread for each core.
  [member-load.md](../member-load.md#the-collapse-at-100-paymentss) has the measurement. The run on 32 cores was not repeated.
- Fix: `load` turns the statistics off.
- Test: `allocations_of_a_database_are_not_counted`.
