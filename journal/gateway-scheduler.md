# Priorities and unread responses

## Priorities

**Problem.** All blocking reads of unauthenticated clients shared 16 permits in the order of arrival, so a spend context waited behind downloads.

Commit 8c402dd passed a priority at every call. Here it follows from the request's path, so no handler can forget it, and nodes, which name
no priorities, keep their limits. Each priority can always run one task. Lowering the threads' `nice` value was not tried: a starved thread
could hold a history's lock against a follower.

`measure_spend_contexts_beside_downloads`, alternately without and with priorities, on 2 cores. It involves no proof.

| | Spend context p50, ms | p99, ms | Segments per second |
|---|---|---|---|
| Without | 77, 91, 106 | 123, 117, 140 | 716, 590, 538 |
| With | 4.8, 5.6, 5.1 | 15, 18, 15 | 630, 538, 526 |

The downloads lose 2 to 12%, partly because the payer makes 6 times as many requests.

## Unread responses

**Problem.** Connections that read nothing held the response buffer for 120 s and more. Their address then waited, and large responses
of everyone were refused.

| Option | Verdict |
|---|---|
| A shorter send timeout | It ends slow downloads when nobody needs the memory |
| Credit for bytes already written | The kernel accepts up to megabytes from a socket that nobody reads, so it protects the wrong connections |
| Close a stalled connection only while a request waits for memory | **Chosen.** Others wait for about 0.5 s |

The price: the kernel takes the bytes of a slow link in bursts, so during a shortage an honest slow download can be closed too. Before, its
next chunk was refused in that state.

The first version still refused large responses. All waiting reads started together once memory was free, and 16 segments exceeded the test's
buffer. A read in progress now counts as 1 MiB.

## The table cache

The cache evicted tables that a pass still held and filled their space again, so each worker could add up to the whole limit. Held tables
now stay and count. A table that is being loaded or built can still exceed the limit by its own size, so
`tables_that_a_query_reads_stay_within_the_limit_of_the_cache`, whose cache is smaller than one table, still fails. That needs passes over
files, with a checksum for each chunk.

## Details as of release 0.4.0

### Limits

The defaults are sized for some hundreds of members behind one address, as behind a NAT or a SOCKS5 proxy. A connection that reads
nothing delays only itself, until others need its memory:

| Condition | Effect |
|---|---|
| Half of `max_buffered_bytes` is unsent | Reads other than a payment's wait for up to 3 s |
| A request waits for that, or for other connections of its client | Each connection concerned closes if it holds over 64 KiB and has taken less than 2 kB in the last 0.5 s. `limit_refusals_total` counts it as `unread_responses` |
| A response stays unsent for 120 s plus its time at 4 kB/s | Its connection closes |

### Overload

Each request's reads have a priority. A read starts while fewer reads of its own and of higher priorities run than there are cores, and
each priority can always run one. So an overload delays syncs first, waits next and payments last.

| Priority | Requests |
|---|---|
| 1 | Spend contexts, checkpoints, statuses and the events of a submitted transaction. They never wait for a core |
| 2 | Waiting payees, and proving keys |
| 3 | Segments, frames and manifests |
| 4 | Passes over the light wallets' tables. With all roles in one process, they use at most half of the cores |
