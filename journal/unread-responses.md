# Unread responses delayed other members, and overfilled the buffer

- **Found by** a model that fixed the limits of shared addresses.
- **Symptom.** One connection that read nothing blocked every read at its address for 120 s. With 40 such addresses, a gateway held 21.8 MB of responses under a `max_buffered_bytes` of 16.8 MB.
- **Cause.** Unsent bytes were counted only for each address, and waiting requests held the address's 4 permits to read. The pool was checked before a read, when its size is unknown, so large responses took the quarter that is kept for small ones.
- **Fix.** Bytes are also counted for each connection, and a request waits before it takes a permit. A connection without unsent bytes proceeds beyond its address's limit while under a quarter of the pool is in use. The pool is checked again with the response's size.
- **First attempt.** It released a read's permit before the result was counted, so `stops_reading_for_a_client_that_does_not_receive` failed once under load, with 41 MB. A read now runs on its own task, and its result counts from its end.
- **Rejected.** Closing a connection that makes no progress: behind a proxy's buffers, a slow phone looks the same for many seconds.
- **Tests.** `unread_responses_delay_no_other_connection_of_their_address`, `many_addresses_that_read_nothing_leave_room_for_small_responses`, `many_connections_exceed_their_clients_limit_only_in_the_spare_buffer`.
- **Cost.** An address with many connections can hold a quarter of an otherwise empty pool, in place of 8 MiB. A refused response has already been read. Not measured.
- **Still open.** A member whose unread connections hold that whole quarter still delays its address, and some dozens of such addresses make a gateway refuse responses above 64 KiB. A server cannot tell those from as many slow members.
  `many_unread_connections_delay_no_other_connection_of_their_address` and `many_addresses_that_read_nothing_leave_room_for_large_responses` are expected to fail.
