# A light wallet's server that started with 3 operators paid nothing

- Found by: a model that tested the clients before release 0.5.0.
- Symptom: every call got 503 for the whole outage, although `send` in that directory paid.
- Cause: a server answers nothing before its first successful poll, and a poll needed the queries of a sync.
- Fix: until one has succeeded, a failed poll of `serve` or `watch` scans through one gateway as a payroll does, at most every 30 epochs. Admitting payments without
  a sync was rejected, because the spending limit is restored from the history.
- Test: `server_that_starts_with_one_operator_completes_a_poll`.
- Cost: such a start downloads the ledger since the last sync, until that ends or the operators return.
