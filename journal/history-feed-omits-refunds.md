# The history feed does not list a refund (open)

- Found by: a model that read the HTTP API.
- Symptom: a reader of `GET /v1/payments?after=` that has seen an entry as `saved` does not see it become `refunded`. The OpenAPI document
  says so, and `GET /v1/payments/{id}` has the current status.
- Cause: an entry keeps its sequence number once it is saved.
- Considered, and not built: a new sequence number changes the checksum of every later cursor, which are then refused. Ending a page
  before a `saved` entry withholds all income during an outage. A table of refunds needs a new schema, gives a program of 0.2.0 a saved
  payment twice, and shifts the cursors of copies that were upgraded at different times.
- Test: `history_feed_lists_a_saved_payment_again_once_it_is_refunded` is expected to fail.
