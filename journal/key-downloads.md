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

**Open.** A payment through `serve` during a sweep's download at 300 kB/s settled when this design landed. After the read fence and the
other wallet changes it got no response in 3 of 3 runs, while the wallet was not stale and had no record of the payment. An untested
guess is that its requests queue behind chunks of 2 s on the shared connection.
