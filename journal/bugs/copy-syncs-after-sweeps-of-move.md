# A copy of a scan successor paid an inherited id after the move had ended

- **Found by** a model that read the code, and shown by the test.
- **Symptom:** a thief had moved all the money, and the successor had 10 notes. A copy built a payment between the sweeps and the record of the ids,
  which spent only one of the swept notes. That payment settled.
- **Cause:** the sweeps end the views that lack the move only if the ledger shows the move before them. Usually the forwarded money does, but here none was left.
- **Fix:** the successor saves the record of an incomplete move before its sweeps, with the code that a light successor uses, unless it has read forwarded money.
- **Test:** `copy_that_syncs_after_the_sweeps_of_a_move_pays_no_inherited_id`.
- **Found after that fix** by another model: a successor with one fee spent it on that record, and could not end the move. It now keeps its last fee,
  as `scan_successor_ends_a_move_with_its_last_fees` shows.
- **Cost:** one fee, if a scan successor has money and gets none.
