# Opening balances as claim codes

**Problem.** Genesis accounts publish every balance, and 40 million need a network file of 5 GB. A member has no wallet when the balances are
funded, and neither the circuit nor the ledger may change.

| Question | Options | Chosen |
|---|---|---|
| What a code is | A key with the whole note and its batch path; a key with the height of its block; the key of a one-time light wallet | A light wallet. The first needs over 700 bytes, too many for a printed code. With the second, no read shows whether the note is spent, so "already redeemed" rests on a gateway's word, and a refunded redemption leaves a note that no code locates. A head certifies both, and needs no new spending path. The price is a restore, which grows with the code's age |
| Its shard | The member's; spread over all; the issuer's | The issuer's. The member's is unknown, and a payment within a shard is never refunded |
| Funding once | A second engine; one payroll; a payroll for each page | Pages. One payroll holds all rows in memory. The small first pages let a test cross a boundary |
| The identity of a row | Its index; its reference | The reference derives the code, so a page refuses a row that another has funded. Pages follow the file's order, so a sorted file is refused, and not funded again. Sorting it first would have forbidden appended rows |
| Repeated references | A set of all; a table on disk; passes over hash partitions | Passes, of 24 MiB each. A set of 40 million needs 1 GB |
| Seeing redemptions | Sync each code; a table of nullifiers; the nullifier in the address | The address. The history already has an index of it, and a restore rebuilds the report. Only a code whose batch had a refund is synced |
| Links over HTTP | Any token that spends; an approval | They count against the limit. Otherwise a stolen token takes every open code without one |

**Funding, with real proofs.** One run of `claims fund` on a file of 1,000,000 rows, which was stopped after 5 pages. The wallet shared 4 virtual
cores with IFMA with a devnet of 44 processes, on a saturated host, so the CPU time is the figure to use.

| Rows funded | Wall time of the page | Wallet's CPU time for the page | Peak resident memory |
|---|---|---|---|
| 120, after the check of the file | 4 s | 7 s | 221 MB |
| 1,920 | 35 s | 92 s | 251 MB |
| 16,320 | 368 s | 893 s | 382 MB |
| 30,720 | 395 s | 861 s | 450 MB |
| 45,120 | 507 s | 848 s | 452 MB |

That is 60 ms of CPU time for a code, or 34 codes/s on the 2 cores that the wallet got. By multiplication, 1 million take 17 core-hours, and 40
million 670: 21 hours on 32 cores, if one wallet scales that far, which was not measured. The check of the whole file took 2.0 s and 86 MB.

**The other commands,** once each on that devnet, with an epoch of 2 s. The passphrase's key derivation takes 64 MiB of each peak.

| Command | Wall time | CPU time | Peak memory |
|---|---|---|---|
| `export` of 45,945 codes | 3.5 s | 5.7 s | 85 MB |
| `fund` again, over 45,120 funded rows | 11 s | 12 s | 121 MB |
| `redeem` across shards, 3 times | 4.0 to 5.2 s | 0.9 s | 88 MB |
| `reclaim` of 40 codes | 13 s | 26 s | 433 MB |
| `report --output`, after copying a page's rows in the database up to 1,053,945 codes | 13 s | 6.5 s | 86 MB |
| `fund` of 1,920 new rows in that database | 80 s | 107 s, or 56 ms for a code | 193 MB |
