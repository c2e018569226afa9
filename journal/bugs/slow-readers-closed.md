# A gateway closed slow clients as if they read nothing

Found by a model that tested 0.4.0. Of 300 clients on links of 50 kB/s, none completed a download, and 1,094 connections were closed.

**Cause.** The server counted its writes to the socket, and Linux takes no write until a third of the send buffer is free.

**Fix.** The server counts the bytes that the client has acknowledged, from the size of the socket's send queue. A client whose receive
buffer is full from the start is still closed after 0.5 s. One that has kept reading, or whose bytes are in flight, may pause for 5 s.

**Test.** `a_slow_reader_makes_progress_while_its_socket_takes_no_write`, on a real socket, and
`a_pause_is_longer_for_bytes_in_flight_and_after_earlier_reads`.

**Cost.** Two `ioctl` calls in each 100 ms for a connection with over 64 KiB unsent, and one `unsafe` block. A client that withholds
acknowledgements holds its memory for up to 10 s longer.
