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

## Details as of release 0.4.0

### Tables

A *page* is an aligned subtree of 4,096 leaves of the receipt tree, about 3 minutes of a normal day. The last, incomplete page is
*open*. Every table is a function of the ledger, so honest operators hold the same bytes. Every row ends in its BLAKE3 path to
the table's root.

| Table | Covers | Row |
|---|---|---|
| Notes | One page | 8 KiB: about 20 consecutive outputs, with their Poseidon siblings up to the page's root. Rows are cut at even output indexes |
| Tags | One day | A hash bucket of 6-byte entries: a note row, and a fingerprint of its lookup key in the remaining bits. The nodes of its path have 10 bytes, and are salted by their position |
| Window | The pages of the last 30 epochs and the open page | As in a tag table, for all days of these pages |
| Payer records | One shard in one page | 8 payer ciphertexts, in the order of their outputs |

Days are those of ledger time, and of timestamps below block version 4, so old tables keep their bytes.
An output is listed under the day of its block, and under the day one anchor window earlier. A day *closes* with the first page
that ends 300 epochs or more after midnight, and its tag table is then permanent. Each later page with batches of that day forms a
further table. An open day has one table that is rebuilt every 2^20 outputs, and one for the complete pages since then.

| Input | Result |
|---|---|
| One lookup key in many rows | Each 4 rows form an *occurrence group* in a bucket of its own, so no row grows |
| A tag that recovers no key | The output is in its note row and in no tag table |
| A batch with unsigned tags, with no outputs, or whose outputs do not hash to its root | The tables omit the batch |
| A batch whose day is 2 or more after its seal's | Its page closes that day's table at once |
| A day with more than 2^26 outputs | Its table closes early, and a further one begins |

### Manifests

A *manifest* lists the dimensions and roots of the tables that one read needs. The wallet names a scope and the leaf count that
its shard has minted.

| Scope | Tables | Use |
|---|---|---|
| `Sync(cursor)` | All from the cursor to the minted leaf count, ending with the window | A sync or a restore |
| `ClosedDays(cursor)` | The closed tag tables after the cursor whose leaves are all minted | A background sync |

A manifest holds about 32 closed tag tables at most, and the cursor at which the next one starts. So a restore of any length takes
bounded memory and can commit after each manifest. The first cursor is a leaf count: that at the wallet's creation, or in a restore that before its first day (rule KEY-3).

A window ends at a seal, and is built on its first request. Above 2^14 outputs in 30 epochs, entry gateways offer only the first
seal of each `epoch_ms`, so a manifest can wait for up to one epoch. A window stays available for 900 epochs after the next seal.

### One call

The wallet connects only to its *entry gateway*. The other 3 operators are its *peers*.

1. The wallet draws one key for each peer by HPKE (X25519, HKDF-SHA256, export only), with the network id as `info`. A retry has new keys.
2. The entry gateway forwards each encapsulated key, and only to operators of its network file. It authenticates as an operator, so
   the limits of a client do not apply to it.
3. Each peer resolves the manifest from its own tables. It expands its selections and a mask from the key, the manifest's digest,
   the table and the query's shape, and returns its masked answer.
4. The entry gateway answers the explicit fourth share, and returns the XOR of all 4 answers.

For a manifest, each peer instead returns a MAC of the digest with its height of each shard, and the entry gateway passes on that of
the home shard. A peer has 2 epochs more than the entry gateway's own part took, plus 3 times that duration.

| The wallet checks | So |
|---|---|
| All 3 MACs of the manifest | Hiding an output, or changing a batch's height or timestamp, takes all 4 operators |
| The path of every row, and that the rest of the answer is zero | Every changed bit fails the call, whichever rows were selected |
| That each output is under the receipt root of its certified checkpoint | Even all 4 operators cannot forge an output. Outputs that its shard has not minted are dropped |

### Storage

A gateway finds a table in its cache, or else in `data_directory/tables`, or else builds it from its archive. The files are derived
data and can be deleted while the gateway is stopped. They are never pruned.

| Event | Result | Metric |
|---|---|---|
| A file is damaged | Each read verifies a checksum. The gateway logs the file's name and rebuilds it | `damaged_table_files_total` |
| Damage that no query reads | A scrub verifies at most one page each epoch, in at most 5% of the time | The same |
| A page is new | It is served from the cache, and written within an epoch. With more than 4 unwritten pages, the tables wait for the disk | |
| A file cannot be written | Its tables are cached or built on request, and the scrub writes it later | `table_write_failures_total` |
| The archive lacks older blocks | Tables are built in ledger order, so every request gets `NotFound` until they reach the present | `table_leaves` |

`table_cache_bytes` bounds all tables that the gateway keeps, including windows, the outputs of the open page, and the tables that
a pass is reading. An eighth of it is for tables that passes load while the cache is full, and further passes wait. A smaller cache costs time and changes no answer. Outside it are about 300 bytes for each page, and the working memory
of each worker: up to 176 MiB of sums, the answers of 256 queries, and 50 bytes for each output of a tag table that it builds.
A gateway has one worker for every 2 cores, and a sync process one for each core.
