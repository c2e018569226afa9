# The kernel of table queries

**Problem.** A normal day's sync cost 0.47 core-s on 4 operators, against a target of 0.03. The kernel XORed 32 rows at a time into sums
of 4 MiB for each query, so it read and wrote more sums than rows. The GFNI kernel of 8c402dd had reached a quarter of its roofline.

**Roofline.** A loop of only `gf2p8affineqb` and `vpternlogq` on registers does 3,900 GB times selections a second on one core. One core
reads 10 to 15 GB/s from memory, so a pass with fewer than about 300 selections is bound by memory.

## The kernel

GB times selections a second on one pinned core, the best of three runs of 60 ms. Other cores of the machine were busy, and the same
code varied by up to 30% between series. No proofs are involved.

| Rows | Sums | 8c402dd | Chosen | Without GFNI | AVX2 |
|---|---|---|---|---|---|
| 8 KiB, one in 128 of 512 MiB | 128 | 841 | 1,002 | 481 | 327 |
| The same | 512 | 1,359 | 1,821 | 583 | 451 |
| 1,152 bytes, 18 MiB in order | 128 | 1,058 | 1,318 | 648 | 454 |
| The same | 512 | 1,528 | 2,042 | 863 | 552 |

So the chosen kernel reaches about half of the roofline. Without any transposition it reaches 2,300 to 2,800.

| Change | Result |
|---|---|
| 16 sums for each load of a matrix, and the next chunk transposed between multiplications, one tile at a time | No gain. Bounds checks made a tile cost about 85 cycles |
| The same, a group of 8 rows at a time | 15 to 30% from 256 sums on. Kept |
| Chunks of 2, 4, 8 or 16 cache lines, on scattered rows with 256 sums | 888, 1,279, 1,233 and 1,433 |
| Prefetches spread through the inner loop | Up to 15% on contiguous rows, and nothing on scattered ones. Removed |
| Transparent huge pages | Within the noise |
| Columns of 128 instead of 256 bytes with AVX2 | No gain |

The wrong guess was that interleaving would hide the reads of memory. The times of reading and multiplying still about add up.

## The pass

A pass now finishes one stripe over all cached rows before the next, in blocks of 512 rows, and adds each band of 16 stripes to the
answers. A query holds 0.8 instead of 4 MiB, so 128 instead of 32 share a pass.

`shardnote-bench wallet --scan-epochs 0` on an idle machine, alternating three times. The kernel and the pass were not measured apart.

| Core-seconds of 4 operators | 99d8c91 | 32a5df9 |
|---|---|---|
| One sync in a full batch | 0.464, 0.469, 0.482 | 0.194, 0.202, 0.189 |
| One sync alone | 1.22, 1.29, 1.26 | 1.36, 1.45, 1.48 |

A query that is alone became 12% slower. The features of that machine's CPU were not recorded. Its result fits the AVX2 column, and the
GFNI column would give about 0.04 core-s (derived). A payday was not measured.

A sync still takes 1.05 MB, against a target of 0.6. Half of that is two rounds of 128 lookups, whose rows are one third Merkle path.
The rest is 32 note rows. Fetching 8 would save 0.27 MB, but the size of a sync would then show more than 8 payments.

## The second round

The inner loop held 16 matrices and 16 products at once, and the compiler spilled products to the stack. Nobody had read its assembly.
GB times selections a second on one core of a loaded machine, whose register-only loop gave 3,150 to 3,700. One series each.

| Change | Rows and sums | Before | After |
|---|---|---|---|
| The loop over matrices outside the loop over tiles | 1,088 bytes in order, 1,024 sums | 1,353 | 1,976 |
| The same | Scattered 8 KiB, 256 and 512 sums | 1,043 and 1,236 | 1,316 and 1,736 |
| A record table is transposed once, and products stay interleaved until its last block | 1,088 bytes, 1,024 sums | 1,976 | 2,974 |
| AVX2: chunks of columns whose sums fit the L2 cache | Scattered 8 KiB, 256 and 512 sums | 233 and 216 | 321 and 376 |
| The same | 1,088 bytes, 1,024 sums | 415 | 436 |

So record tables reach 80% of the roofline, and sync tables about 40%, because they also wait for memory. AVX2 has a roofline of about 820,
from two loads in a cycle for 4 rows. With all 16 virtual cores busy, the register-only loop falls to 2,800 and record tables to 2,100.

| No gain | Result |
|---|---|
| Prefetching the next rows from the inner loop, 2 or 4 groups ahead | 1,185 and 1,477 against 1,346, within the noise |
| Blocks of 256 rows, in case two virtual cores share an L1 cache | 5%, not kept |

[sync-queries.md](sync-queries.md) continues with the queries.
