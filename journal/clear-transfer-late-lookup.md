# The loser of two equal clear transfers got the winner's status

- Found by: models that fixed and tested equal clear transfers.
- Symptom: the loser's first lookup after 2 days said `paid`. Its repetition was refused once with `status: settled`.
- Cause: the wallet assumed that pruning removes signatures, but rule PRUNE-1 keeps every block with a transaction whole. The search for
  an equal payment ignored which transfers the directory had lost, and the comparison of signatures ran before the sync.
- Fix: the signature is compared at any age, and after a sync. A lost transfer refuses nothing.
- Test: `late_lookup_of_equal_clear_transfers_is_paid_on_one_copy`, `failed_equal_clear_transfer_refuses_no_repetition`,
  `repetition_of_equal_clear_transfers_is_refused_on_one_copy`.
- Cost: a late first lookup downloads one segment, and `send-clear` syncs once more while a transaction is pending; not measured.
