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
