# One connection made a gateway refuse every other client

- Found by: a model that reviewed the code.
- Symptom: 96 unread table queries buffered 409 MB for a client whose limit is 8 MiB, and other clients got `max_buffered_bytes is reached`.
- Cause: the limit was checked while decoding the request, when no answer existed yet.
- Fix: the answer's size is reserved before its job is queued. The reservation lasts until the response is counted, or until a cancelled job has left the queue. A client holds at most a quarter of `client_max_requests` reservations, so it cannot fill the queue either. A manifest counts while it waits for the peers.
- Test: `computes_no_answers_beyond_the_buffer_of_a_client_that_does_not_receive` in the gateway's tests.
- Cost: under default limits, one address has 2 of the largest queries in progress at a time, and each of 5 operators has 13 at a peer. Each query resolves its manifest twice.
