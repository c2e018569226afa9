# One payment in transit kept a move from ending

- **Finder.** A model that tested 0.4.0.
- **Symptom.** The money moved, the command timed out, and the new wallet refused every id until the payee's shard was back.
- **Cause.** The move waited for every saved payment before it recorded the ids.
- **Fix.** It waits for none. It saves their digests as undecided and lists them, and a later move forwards the refunds. Each round that may
  have spent the balance is followed by a fence and a hand-over, also if another copy won the last note.
- **Test.** `move_ends_while_a_payment_is_in_transit_and_a_later_one_decides_its_id`.
- **Cost.** One fee for the later release.
