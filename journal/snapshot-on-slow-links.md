# A snapshot never finished on a slow link

- **Found by** a model that tested storage and recovery.
- **Symptom.** With 300 kB/s for each connection, a wiped node was still catching up after 44 attempts at a snapshot of 8 MB.
- **Cause.** The first chunk had a fixed 6 epochs, however far the minimum rate had fallen, and every timeout requested another copy of it. Two more limits were found by reading: a source kept a snapshot only for a reader of 10,000 entries/s, and a node chose another snapshot whenever the chain had grown too much during the last one.
- **Fix.** The wait includes the requested chunk at the minimum rate, and every timeout after the third halves that rate. After a timeout, a download of blocks, frames or chunks is requested only once the peer has answered a probe, which follows the late response on the connection. Each new chunk renews the source's 60 epochs. The choice between replay and snapshot includes the duration of the last download.
- **Tests.** `a_snapshot_finishes_over_connections_of_300_kb_per_second`, `only_a_new_chunk_renews_the_deadline_however_slow_the_reader_is`. The choice between replay and snapshot has no test of its own.
- **Cost.** One more round trip for each request to a peer that has timed out. A faulty peer can hold one old state's files for 60 epochs per chunk.
