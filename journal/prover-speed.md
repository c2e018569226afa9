# Prover and setup speed

## Problem

The payer waits for the proof, and the target is at most 0.4 of Orchard's time, which is 3.8 s at best on the test machine. The
`groth16` crate's prover took 3.3 to 3.5 s on the `pay` circuit. The first setup of all three circuits took 16 s of CPU, and every
devnet runs one.

All figures are CPU time on one core of a shared AMD EPYC (family 26), with real proofs. The load average was between 8 and 130 on
32 cores, and the same code varied by up to 2 times.

## Roofline

A `pay` proof is three multi-scalar multiplications (MSMs): 54,047 and 21,234 points in G1, and 14,239 in G2. With windows of 11 to
13 bits that is about 1.8 million additions in G1 and 0.4 million in G2. An affine addition with a shared inversion takes 5
products and a square. On 8 IFMA lanes that is about 510 million instructions, or **80 ms** at 6.4 billion a second. Six FFTs of
2^15 add 1.5 million scalar multiplications, which are not vectorized.

## The protocol around the MSMs

Each part was timed alone, three times in turn, in a run where the `groth16` crate's whole prover took 3,276 to 3,531 ms.

| Change | Without, ms | With, ms |
|---|---|---|
| blst's Pippenger for the five MSMs | nearly all of 3,276 to 3,531 | 1,774 to 1,939 |
| No MSM for B in G1: prove without blinding, then rerandomize | 215 to 221 | 0, plus 5 scalar multiplications |
| No constraint matrices: the gadgets compute each constraint's values directly | 40 to 46 to build them, 21 to 23 to apply them | 8 for the whole witness |
| 6 FFTs and not 7, because `c` need not be evaluated on the coset | not timed alone | |

Caching the matrices was the plan. It would have saved only the 40 ms, and not in a command-line process that proves once.

## The MSMs

One process switched between the four variants for 11 rounds. Two runs; the fastest whole proof, with the median in parentheses.

| Variant | Run 1, ms | Run 2, ms | Kept |
|---|---|---|---|
| blst's Pippenger | 1,137 (1,166) | 1,120 (1,825) | below 256 points |
| Affine additions with shared inversions, on blst's field | 858 (923) | 853 (1,320) | without IFMA |
| The same on the IFMA kernel | 342 (348) | 348 (373) | yes |
| The same, prefetching the next chunk's points | 338 (353) | 321 (458) | no; commit edaf83f |

Points are sorted by bucket and each bucket is summed as a binary tree, so skewed scalars, such as bits, cause no conflicts. The
weighted sum of the buckets uses the same routine on the rows and columns of the bucket array.

Wrong guesses:

- The first affine version (commit af8991a) was no faster than blst: medians of 1,541 to 1,708 ms against 1,133 to 1,781. A fifth
  of its time went to fetching points, because a branch on each point's sign sat between the cache misses. The fetch is now a loop
  without branches, and the sign is applied inside the addition.
- Prefetching seemed to gain 20% when separate processes were compared (333 against 419 ms at best). Alternating inside one process
  showed that the difference was the machine's noise.
- A work buffer of 256 KiB, against 512 KiB, made no measurable difference.
- Splitting blst's Pippenger by points over 32 threads doubled the CPU time, to 3.7 s. The prover now splits by window, which
  adds no work.

The result, about 340 ms, is 4 times the roofline of the additions. In a profile the IFMA products are about a quarter of the
time. Fetching and transposing points, the additions' linear steps, the sort and the FFTs are most of the rest.

Not built: precomputed multiples of the bases would remove the bucket sums and allow wider windows, about 25% of the additions by
count. They would make the 11 MB key 16 times as large, and a wallet process loads it for one proof.

## Setup

All three circuits: about 460,000 multiplications of the generator in G1 and 87,000 in G2. Single runs.

| Variant | CPU seconds |
|---|---|
| `groth16` crate, a circuit of the size of `pay` only | 12 to 16 |
| Tables with 13-bit signed windows, projective additions | 15.8 |
| Affine additions with shared inversions | 9.2 |
| The same on the IFMA kernel | 2.3; 4.0 at a load average of 130 |

The simulator uses the same tables with projective additions, and takes 82 to 106 µs a proof (median 88) under load.

Key files hold raw coordinates and are checked by the digest in the genesis. Loading `pay` takes 9 to 23 ms; checking the points of
a key of that size took 5.2 to 6.4 s.
