# Tables and private queries

## Problem

The first tables served a fixed schedule of 6 rows a sync, from 4 gateways that the wallet called directly.

- A wallet that was paid often stayed wrong, and a restore had to scan the ledger.
- One flipped bit in a file of rows failed every sync over that page, and the gateway logged nothing. A damaged summary or a full
  disk stopped the gateway.
- The open page was rebuilt for each requested leaf count, and 16 copies were cached outside `table_cache_bytes`.

All figures below are single runs on a 32-core machine with a load average of 50 to 200. Options marked "not built" were rejected
by argument.

## Batch queries through an entry gateway

`shardnote-bench wallet --scan-epochs 0`, one background sync of a day with 5.5 million outputs:

| Design | Lookups and note rows | Bytes | Core-seconds, batched | Alone |
|---|---|---|---|---|
| Plain queries to 4 gateways, 16 in a pass (e832dc8) | 12 for each tag table, and 6 | 835,526 | 0.186 | 1.02 |
| Batch queries, 16 in a pass | 136 and 8 | 562,671 | 0.304 | 1.12 |
| **Batch queries, 64 in a pass** | 136 and 8 | 562,674 | 0.150 | 0.85 |

The wrong guess was that 2 selections instead of 6 would be cheaper at the same batch size. Sixteen queries then have only 32
selections, and reading the rows takes most of a pass. The last column ran the same work in the last two rows, so about a quarter
of the difference between them is noise. A pass is now also bounded by the bytes of its sums, because 64 queries of the largest
shape would hold 900 MiB.

Generating a day and building its tables rose from 66 to 659 core-seconds. Each output now costs one secp256k1 key recovery, and each
batch is hashed to check its root. The benchmark also no longer reuses commitments. We did not measure these separately.

## Every table is a function of the archive

| Option | Verdict |
|---|---|
| Keep the open page in memory, and add a repair routine for files | Two ways to build a table, and memory outside the limit; not built |
| **One lookup: the cache, then the file, then the archive** | Chosen. A repair, a full disk and a small cache all run the code of the first build |

With 8 watching wallets and 40 transfers/s for 3 minutes, the cache held 27 and 32 MiB on two gateways with a limit of 32 MiB, and
232 MiB under the default. Resident memory grew from 22 MiB to 214 and 222 MiB, and to 365 MiB under the default. So 130 to 190 MiB
was outside the cache. The archive and freed heap memory are candidates; we did not find out which.

With a 64 KiB file system as one gateway's table directory, `shardnote-bench catch-up` made 170 writes fail there. The gateway kept
running, and its tables reached the same leaf count as the ledger.

## Where a window ends

The plan was one window for each epoch's duration, at the first seal in it. But the root can seal several times in that duration. If it
then stalls, a shard has minted leaves that no window reaches, and no sync completes during the outage. So a window can end at any recent
seal. Entry gateways keep to one in each duration only under load, and fall back to the wallet's own seal after 1.5 epochs.

Timestamps can decrease after a clock correction. The first version found a window's first page by binary search on them, whose
result then depends on later pages, so operators at different heights would disagree. It now scans backward from the window's end.
Likewise a restore started at the first page that lists its first day or a later one, so a single batch dated a year ahead would have
lengthened every restore for a year. It now starts at the first page that ends on that day, if there is one.

## Payer records

Zone blocks lack payer ciphertexts. With payer tables in the main manifest, one shard that a gateway cannot reach would have stopped
the wallets of all shards. They therefore have a manifest of their own for one shard, which costs one more call when a wallet reads
another device's transaction. A page's payer tables share one file, because 64 files for each page would be 11 million a year.

## What the tests found

A test asserted that a query's shape never depends on where the rows are. It does: 10 rows that are split between two spans fit the
smallest shape, and 10 in one span do not. Sizing by the total would hide that, but would enlarge the query of every span; not built.

We removed 8 rules in turn, and each removal failed a test: the zero remainder, the digest in the masks, the attestations, the
certified root of a row, both cursor rules, the check of a batch's root, and the second day of an output.
