# An outdated copy of a scan successor paid an inherited id

- **Found by** a model that tested the clients.
- **Symptom:** the copy's gateway was a few epochs behind a completed move. It paid an id of the old wallet from a note that the successor had before.
- **Cause:** a payer needs no fence, because locks make its mistakes conflict. The inherited digests spend no lock.
- **Fix:** the successor merges its notes before it ends the move, so every note of an earlier view is spent. Withdrawing such a payment at the next sync
  was rejected, because a gateway that is behind can still submit it at once. A fence before each chosen id would stop payments that work today.
- **Found after that fix** by another model: the ordinary sweep skipped a note that an open prompt had reserved, and did not run for a forwarded note
  that was worth only a fee. The move now revokes the reservations without a stored transaction, and sweeps by its own list of notes.
- **Tests:** `outdated_copy_of_a_scan_successor_pays_no_inherited_id`, `prompt_of_a_scan_successor_pays_no_id_that_it_has_inherited_meanwhile`.
- **Cost:** one fee for each 7 notes of a successor that already has money, once for each predecessor.
