# An order was paid twice if one copy passed an empty memo

- Found by: a model that tested the fixes of payments.
- Symptom: a shop and its backup issued one order, without a memo and with `--memo ""`. A customer paid both, and neither showed an overpayment.
- Cause: the address encoded a missing and an empty memo as different terms, which a payer takes for two sales.
- Fix: an empty memo is encoded as a missing one. A payee accepts both encodings in an address of a build before 0.3.0.
- Test: `empty_memo_derives_the_same_address_as_no_memo`.
- Cost: two more hashes for each comparison; not measured.

A model that tested the clients then saw one directory refuse such a repetition with `request_id_reused`, because it compared the stored
memo exactly. It now returns the stored request, at no cost: `request_with_an_empty_memo_repeats_one_without_a_memo`.
