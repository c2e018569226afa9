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

One run, on a loaded AMD EPYC machine with GFNI, in memory and without proofs: 583,780 bytes and 0.028 core-s when 256 queries share a pass.
The [kernel](table-kernel.md#the-second-round) changed at the same time, and gives 1.26 times of that. The other changes were not measured apart.
A query that is alone costs 0.77 core-s, so the target holds only on a process that is busy, which is when it matters.
