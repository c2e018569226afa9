# A root's backlog expired streams, and made operators name each other

- Found by: a model that stopped the root for 45 s in a full-size run of 0.4.0.
- Symptom: after the root's return, 3,877 streams were refused as `expired` and 8,036 were ended, although every operator ran. Complete syncs followed.
- Cause: tables were kept by their size, which the backlog reached in about 3 s. A peer was late relative to the two fastest operators, even if the entry
  gateway was later still. A wallet left any entry gateway that was 3 epochs behind, and a feed that was 64 seals behind dropped all tables.
- Fix: a table is kept for 20 epochs after it was built, and is a third as large. An entry gateway adds its own lateness to its peers' timeouts, and gives
  up only if it is behind a whole group of operators. A wallet allows 9 epochs while large tables keep arriving. A feed skips only after 128 blocks.
- Test: `burst_of_tables_expires_no_recent_position` and `late_entry_gateway_names_no_equally_late_peer` fail with the retention and the allowance set to 0.
  `backlog_that_delays_the_entry_gateway_equally_fails_nobody` covers the conditions. No test has tables large enough for the wallet's rule.
- Cost: up to 1,536 instead of 768 MiB of tables for 20 s after a backlog, and 290 MB instead of 768 MiB otherwise. An entry gateway that trickles large
  tables is left after 9 instead of 3 epochs.
