# Light wallets

## Problem

The destination of a receipt is hidden, so a payee must read the outputs of all shards: 281 bytes each, 1.55 GB on a normal day
and 12 GB on a payday. The target was under 1 MB and 0.5 gateway core-seconds for a wallet-day, with no missed payment and no
gateway learning who was paid. Figures marked "estimate" are arithmetic; those options were not built.

## How to find a payment

| Option | Cost on a normal day | Verdict |
|---|---|---|
| Broadcast a filter of all tags | 11 MB at 2 bytes a tag (estimate), and the note must still be fetched privately | 11 times the budget |
| Let the gateway detect with false positives | 1 MB buys a rate of 1 in 1,500 (estimate) | The gateway learns a small set that holds the payments |
| A tag whose prefix is a fixed bucket of the request | One lookup and no counter | All payments to one request share a public prefix, even from one payer |
| Single-server lattice PIR | Not estimated | Needs no assumption about operators, but a new cryptographic dependency, and gives no second opinion on omitted rows |
| **Tags and XOR PIR from 4 gateways** | **836 KB and 0.17 core-seconds, measured** | Chosen |

## Counters

A payee can stop at the first missing counter only if there is no gap. A counter that the payer stores and increments has gaps
after a failed attempt and restarts after a restore, and a lookahead only makes a miss less likely. So the payer stores no
counter: it takes the first tag that is not in its saved history, and locks the tag key until the transaction is saved or
expired. The price is that transactions to one request run one after another. Outputs within one transaction do not wait.

Two things were nearly missed. A refunded payment uses up a counter, but a scan skips refused batches, so a restored payee would
have stopped at that gap; the restore now decrypts refused batches for their tags. And a cut-off shard's batch can be sealed days
after its tags were chosen, so the days to look up come from the batch timestamps in the manifest, not from the wallet's clock.

## Paths without a consensus change

The first plan had the root pad each day to an aligned subtree, so that paths in rows never change. Cutting tables at aligned
leaf positions instead of at times gives the same for free: a page is a subtree, its rows hold siblings up to its root, and the
manifest lists the page roots, 72 bytes each, 38 KB a day. The only groups that an older note lacks are on the path of the first
new leaf, which is the same for every wallet that synced at that point.

Daily tables alone would show a payment a day late. Aligned tables at every power of 4 need 12 on average to reach the present,
each with its own lookups (estimate: 40 KB a lookup, against 26 KB). Three sizes remain, the smaller two built on request.

## Detecting omissions

The certificate covers commitments but not a table's layout, so it cannot prove that a tag is absent. A checksum in each row fails
too: a gateway that guesses the row can XOR in a replacement with a valid checksum, and learns from the wallet's reaction whether
it guessed right. Putting a tag table's root into consensus would make every root node index every output. Instead all 4 gateways
must report the same Merkle root, which relies on the one honest gateway that privacy needs anyway. Dummy rows are verified
too, so a failure says nothing about the target.

## Speed

One thread, 1 GiB of 8 KiB rows, CPU seconds, three alternating runs on a fully busy machine:

| Kernel | 6 selections (one wallet) | 96 selections (16 wallets) |
|---|---|---|
| XOR each selected row | 0.178, 0.149, 0.154 | 1.055, 1.031, 0.992 |
| Four Russians on 256-byte stripes | 0.346, 0.230, 0.171 | 0.455, 0.419, 0.340 |
| **The same, after reading each 32-row block in order** | 0.139, 0.114, 0.113 | 0.313, 0.309, 0.264 |

The wrong guess was that the hardware prefetcher would follow 32 strided streams. One wallet is now bound by memory, at 9 GB/s.
That bound is why batching across wallets is needed: 4 passes over 2 GB cannot cost less than about 0.85 s.

| `shardnote-bench wallet`, one run each | Bytes | Core-seconds, batched | Alone |
|---|---|---|---|
| Normal day: strided reads, 8 + 8 lookups | 967,410 | 0.240 | 2.52 |
| Normal day: ordered reads, 8 + 4 lookups | 835,506 | 0.167 | 0.89 |
| Payday: strided reads, 8 + 8 lookups | 2,654,362 | 1.88 | 9.83 |
| Payday: ordered reads, 8 + 4 lookups | 2,396,826 | 1.01 | 5.42 |

All of the change in bytes is from the lookups, and nearly all of the time from the reads. 967 KB left no room for a day that
touches one more generation.

## What a fixed schedule cannot do

No schedule of bounded size retrieves an unbounded number of payments. The first release added rounds and warned its user. That
was a leak under default settings, and any payer could trigger it: pay a request 7 times and see which client asks for more.

A backlog avoids the rounds, but asking for an old table only when something is missing there leaks just the same. So whatever
retrieves a backlog on its own must be paid for by every wallet, and a normal day has 164 KB to spare.

| Option | Cost on a normal day | Verdict |
|---|---|---|
| Add rounds | None | Leaks |
| Every sync also covers the previous one | About 1.3 MB (estimate) | Over the budget, and only doubles the capacity |
| Every sync revisits one old generation, in a public order | 106 KB for 4 lookups and 1 row (estimate) | The ledger grows by 2 generations a day, so each gains half a row on average; a burst of 40 would wait for years |
| One note query over all of history | Gateway time grows by 0.1 core-seconds for each day of age (estimate) | Over the budget after a few days |
| **A lookback in time, a stored backlog and a schedule that the user sets** | **835,526 bytes and 0.166 core-seconds, measured; 835,506 and 0.167 before** | Chosen |

The lookback is free for a daily sync, which has no earlier sync in it, and nearly free for a poll: 289 KB for 38,000 outputs,
against 287 KB for 10,000. It leaves one gap that we could not close within the budget: a daily wallet that was paid beyond its
schedule needs its user to change the schedule, and gateways see that.

Four things would have kept the leak or lost money:

- An own transaction that shared its slots with payments would stay pending for longer, which shows in the polls and
  resubmissions. It takes the first slots, and its lookups ignore buckets that were fetched for payments.
- A row of the newest page has no stable index, so retrieved rows are remembered by table digest and may be fetched again. The
  wallet remembers the outputs that it has applied, or a repeated row would bring back a spent note.
- `serve` swept above 64 notes, which a payer can cause too.
- A poll paused for half an epoch after the previous one had been applied, so its time showed the work. Polls now start on a grid.

A review found that rounds were still added in one case. Own transactions were looked up by their first and last tags and always
completed, and one of those can be the payee's. Any holder of a shop's request could repeat the day's first tag and see who asks
for more.

| Option | Verdict |
|---|---|
| Ask a gateway for the position | Names the transaction in every sync |
| Index commitments, which nobody can repeat | Doubles the tag tables and changes their stored format; not built |
| Only switch to the random tag of the change | That tag is public once submitted, so it can be repeated too |
| **The random tag, 3 rows for each transaction, and the backlog for the rest** | Chosen |

A bounded search can end without an answer, so the store marks such transactions and they do not expire. A row with only part of
a transaction counts as not retrieved. The same review found that the backlog and the known tags were loaded between two requests,
a delay that grew with the payments; they are now loaded before the first.

That mark was first a flag, and a marked transaction was searched from the start of the whole backlog. A gateway could drop a
transaction and repeat its tag: an unpaid wallet then ruled it out, but one with payments older than its lookback kept it pending
and its notes locked, still after 13 syncs in the test. Each transaction now stores its own start. The search still shares the cache
of buckets and rows with payments; a separate cache would change the stored backlog and was not built.

A restore by PIR would have to guess every request of every day, and could not learn which notes are spent without a nullifier
table of 2 billion entries a year. So a restore scans once.
