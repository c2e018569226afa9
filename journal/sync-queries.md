# Cheaper queries for a sync

**Problem.** A normal day's sync cost 1.05 MB, and 0.19 core-s without GFNI, against targets of 0.6 MB and 0.03 core-s. A pass costs one sum for each
selection, and only wallets with the same manifest shared one. Window ends change every epoch, so few did.

## Options

The sizes of rejected options are derived.

| Option | Result |
|---|---|
| Fewer selections, by more stripes | Chosen: 256 stripes let 2 selections read 16 rows. Still more stripes cost more in sums than they save in rows |
| 16 instead of 32 note rows | Chosen. It still hides 8 payments. With 32 rows a sync has about 716 KB |
| Tag entries of 6 bytes | Chosen. A fingerprint has about 29 bits on a normal day and at least 16, and a false match costs one of the 16 rows |
| Path nodes of 10 bytes in tag tables | Chosen. A forgery needs a second preimage, and the salt makes each attempt count for one node |
| Note rows of 4 KiB | Rejected: twice the rows double the selections' bytes, and paths fill more of each row |
| Spans of 2^21 rows | Rejected: a query would exceed the request limit of 2 MB |
| Distributed point functions | Rejected: among 4 operators of which 3 may collude, they save nothing at these sizes |

## Decisions

- A stripe depends on the root of a row's table, not on the manifest. So any cursors and windows share a pass.
- A query waits only while a pass over its rows runs. There is no timer, so an idle process answers at once.
- With 2 selections, 0.8% of reads overflow a stripe. That rate would show the number of real rows, so the wallet pads them with random ones before it tests.

## Result

Single runs on a heavily loaded AMD EPYC machine with GFNI, in memory and without proofs, with 256 queries in a pass:

| | Bytes | Core-s | Targets |
|---|---|---|---|
| Normal day, two runs | 584 KB | 0.028 and 0.042 | 0.6 MB is met, and 0.03 core-s in only one run |
| Payday, 43 million outputs | 1.80 MB | 0.25 | 1.5 MB and 0.2 core-s are both missed |

The [kernel](table-kernel.md#the-second-round) changed at the same time, and is 1.26 times as fast at 256 sums. The other changes were not measured apart.
A query that is alone costs 0.77 to 2.2 core-s, so these costs hold only on a busy process. AVX2 was not measured end to end.

## Details as of release 0.4.0

### Query shapes

A *selection* has one bit for each row. A *plain* query has one selection for each row that it reads, up to 64. A *batch* query
divides the rows into 256 stripes by the roots of their tables, and each selection picks at most one row in each stripe. Operators
sum each stripe separately and return fixed XOR combinations of the sums, which the wallet solves.

| Rows that a batch query reads | 16 | 32 | 128 | 512 |
|---|---|---|---|---|
| Selections | 2 | 4 | 4 | 10 |
| Size of the answer, in rows | 19 | 35 | 131 | 515 |
| Reads with a second query, because a stripe has more rows than selections | 0.8% | 0.004% | 4% | 0.2% |

The wallet takes the smallest shape for the number of its rows, and beyond that several of the largest. It tests the stripes with random rows
added up to the capacity, so a second query shows nothing. A query covers a *span* of at
most 2^20 rows, and every span of a manifest gets the same queries. A span that is no larger than the answer is sent whole.

| Party | Learns from a call |
|---|---|
| Entry gateway | The IP address, the home shard, the scope with its cursor, and the table and shape |
| Peer | The entry gateway, the scope, the table and the shape. For payer records, also the home shard |

### Passes

A *pass* reads the rows of a span once, for up to 256 queries. The stripes do not depend on the manifest, so wallets with different cursors and
windows share a pass if their spans have similar sizes. While a pass runs, further queries of its rows wait for the next one, unless they
are 256. So an idle process answers at once, and a busy one forms large batches. A process queues at most 4,096 queries.
