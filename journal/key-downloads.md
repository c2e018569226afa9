# Proving key downloads on slow links

**Problem.** A first payment needs an 11 MB key, and a sweep one of 43 MB. Scripts on 0.3.0 showed three faults: a link that ends each
connection after 5 MiB never completed the key; a steady 12 kB/s was disconnected; and one download held the lock of all keys.

**Causes.** The client started at offset 0 each time. The server's HTTP/2 ping queued behind a 1 MiB chunk and timed out after 20 s.
The send timeout of 120 s needed 8.7 kB/s for that chunk.

**Options.**

| Option | Verdict |
|---|---|
| Resume at fixed chunks of 1 MiB | A link that ends connections sooner still never advances |
| Fixed chunks of 32 KiB | 345 round trips for one key, or 52 s at 150 ms (derived) |
| Chunks sized for 2 s, from 32 KiB to 1 MiB | Chosen. A fast link needs 3 more round trips than before |
| A longer ping timeout | It would have to cover the socket buffers at 4 kB/s, which is many minutes |
| TCP keepalive and `TCP_USER_TIMEOUT` in place of the ping | Chosen. It also helps large segments and table replies |

The genesis pins only the digest of a whole key, so a wrong chunk shows at the end. The wallet then discards the file and drops the
gateway that sent its first chunk, which ends after at most one round for each gateway. Digests of chunks would need a new genesis.

The default timeout does not end a download that advances, because a first payment could then never complete in one command.

**Cost.** A client process that is stopped but whose kernel answers now keeps an idle connection until the server needs its slot.

## Other calls during a download

**Problem.** A payment through `serve` during a sweep's download at 300 kB/s got no response within 50 s. Every response waited behind a
chunk of 2 s on the one connection. A poll has three round trips in sequence, a submission times out after 2 epochs, and a sync that takes
over 3 epochs starts another round.

| Option | Verdict |
|---|---|
| A second connection | Kept. It is enough where each connection has its own queue, but not behind one deep queue, and a browser chooses its own connections |
| Chunks of 0.2 s always | At a round trip of 0.3 s they shrink to the minimum, and the key takes minutes (derived) |
| Chunks of the fastest chunk's duration plus 0.2 s, while other calls receive data | Kept. An idle wallet still uses chunks of 2 s |

With both, that payment took 0.9 s on a devnet with real proofs, against 0.7 s without a download (one run). Behind one shared queue it
takes 2.2 s in simulated time.
