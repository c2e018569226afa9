# Verifier speed

## Problem

Every node of a shard verifies every proof, and blst takes about 450 µs a proof in large batches.
At 1,600 transfers/s that is 72% of a one-core node. At 3,000 transfers/s with 10 replicas on one
machine it is 13.5 cores. A shard at 313 transfers/s sees only 8 to 32 proofs at a time, where the
fixed cost of a batch adds up to 200 µs a proof.

blst's time is spread over decompression, subgroup checks, weights and the Miller loop, so no one
algorithm removes it. All of it is base field multiplication, and it is the same for every proof.

## Roofline

A loop of independent `vpmadd52` instructions retires 6.4 billion a second on one core of the test
machine (AMD EPYC, family 26). With 8 limbs of 52 bits, a product takes 128 of them, a square 72
and a Montgomery reduction 128, each for 8 elements.

| For 8 proofs | IFMA instructions, thousands |
|---|---|
| 4 exponentiations for square roots | 390 |
| Subgroup checks of A and C: 126 doublings and 10 additions each | 530 |
| Weight of A | 240 |
| Weight of C, with shared doublings | 130 |
| Miller loop: multiples of B and their lines | 460 |
| Miller loop: 8 x 68 multiplications by a line | 770 |
| Total | 2,520, or **49 µs a proof** |

| For each batch with one key | IFMA instructions, thousands |
|---|---|
| The key's 3 pairs | 290, plus 460 if they need another vector |
| Public inputs and alpha, and the doublings of C | 470 |
| Fp12 squarings and the final exponentiation | 630 |
| Total | 1,850, or **290 µs a batch** |

The fastest samples reach 66 to 70 µs a proof, about 72% of the roofline, and about 520 µs a batch.

## Result

`cargo run --release -p shardnote-proof --example batch_timing` verifies 8 real 2x2 proofs,
repeated to fill the batch, on both backends alternately. The figures are thread CPU time in µs a
proof: the medians of 31 samples in each of three runs, then the fastest sample. The machine had
a load average of about 28 on 32 cores, which changes the speed of one core by up to 2 times.

| Batch size | blst, medians | blst, fastest | Kernel, medians | Kernel, fastest |
|---|---|---|---|---|
| 1 | 2,828, 3,088, 2,952 | 2,199 | 1,085, 940, 1,486 | 747 |
| 4 | 1,222, 1,216, 1,219 | 828 | 322, 257, 390 | 194 |
| 8 | 938, 817, 1,071 | 626 | 213, 172, 340 | 129 |
| 16 | 792, 623, 816 | 555 | 170, 110, 208 | 101 |
| 32 | 683, 825, 709 | 486 | 128, 113, 169 | 85 |
| 64 | 652, 500, 484 | 448 | 122, 81, 78 | 75 |
| 256 | 596, 617, 683 | 449 | 104, 88, 149 | 68 |
| 64, 1 invalid | 1,017, 1,269, 1,239 | 838 | 212, 240, 345 | 165 |
| 64, all invalid | 3,172, 3,784, 3,883 | 2,711 | 739, 871, 827 | 673 |

The kernel is faster at every size, so the choice of backend depends only on the CPU. The rest of
`Verifier::verify_transactions` adds 4 to 10 µs to a 2x2 transfer without a clear signature.

## Each lever alone

One operation on the kernel and all others on blst; µs a proof, fastest (median) of 61 alternating
samples. The example `backend_timing` of `shardnote-pairing` times the operations separately.

| On the kernel | Batch 8 | Batch 64 |
|---|---|---|
| Nothing | 640 (1,091) | 486 (671) |
| Decompression and subgroup checks of A and C | 537 (948) | 379 (545) |
| Weight of A | 543 (931) | 414 (568) |
| Weighted sum of C | 579 (1,011) | 445 (629) |
| Public inputs and alpha from cached tables | 563 (1,013) | 473 (626) |
| Decompression and subgroup check of B, and the pairing | 365 (608) | 265 (357) |
| Everything | 123 (212) | 78 (115) |

Variants of the kernel; µs for the named call, fastest (median) of 14 alternating runs:

| Change | Call | Without | With | Kept |
|---|---|---|---|---|
| Final exponentiation in lanes and not on blst | 1 pair | 503 (634) | 279 (344) | yes |
| Doublings shared by 128 weighted terms and not by 8 | sum of 64 | 425 (540) | 273 (324) | yes |
| Two square roots interleaved | 64 G2 points | 389 (421) | 318 (352) | yes |
| No `memset` of the accumulators of an Fp2 product | 64 pairs | 2,191 (2,609) | 2,129 (2,365) | yes |
| G1 doubling with 2 squares for a sum of 2 products | 64 G1 points | 568 (627) | 600 (672) | no |

## Design

- **One bound for all elements.** 8 limbs leave 35 spare bits, so a sum of products needs one
  reduction and no final subtraction. Linear combinations have their own type, and reducing one
  costs 16 instructions. Tracking a bound for each formula would save an estimated 4%, but a mistake would
  appear only on rare inputs, and a wrong verdict on one CPU type splits a committee.
- **Coefficients in lanes for Fp12.** The first plan had one accumulator for each lane. That makes
  a squaring several times slower and leaves the final exponentiation on blst. With coefficients in
  lanes, 2 of 8 lanes idle, which costs about 8% at large sizes by instruction count, but a batch
  pays only for the pairs that it has, and one implementation serves both steps.
- **Complete formulas in G1.** They take about 25% more instructions a doubling than Jacobian
  formulas, 6% of the total, and have no exceptional input.
- **The Miller loop checks B.** It already computes `-z * B`, so the subgroup check is one
  comparison. Its addition is incomplete, but every exceptional case leaves a zero denominator,
  which is rejected; a point of order 13 reaches that case. A batch with such a point repeats the
  loop once without it.
- **Weights `low + high * z^2`** with two 64-bit halves need 64 doublings and take `2^128 - 1`
  distinct values.

## Not built

These gains are instruction counts and not measurements.

- Batched subgroup checks. The cofactor of G1 has the factor 3, so one random combination misses
  a bad point with probability 1/3, and 128 bits need 81 combinations. That only pays in batches
  far larger than a shard sees.
- Uncompressed proofs would save the square roots, 15% of the work, for 192 more bytes a proof.
- Cached lines for the key's pairs would save about 70 µs a batch, but only when those pairs need
  another vector, which is 3 of 8 batch sizes.

## What the tests missed at first

Ten checks and constants were removed one at a time, and the tests passed for four of them.

- The offset that keeps a Karatsuba difference positive matters for about one random product in
  2^30, and the sign rule for a G2 point with a real `y` for none. Both now have constructed cases.
- Two still have no failing case. The G1 subgroup check also rejects the tested points that are off
  the curve, and the rounding of the reciprocal covers the carry margin of `FpSum::reduce`.

Valgrind's CPU has no AVX-512, so `valgrind --tool=none` on the test binaries checks the detection
and the blst path.

## Without IFMA

The portable path had a `verify_ratio` of 0.277 against a target of 0.25.

| Option | Result |
|---|---|
| The kernel on AVX2, with 52-bit products in double precision (f18cce3) | 500 µs a proof against blst's 573 on Zen 3, and less gain with all cores busy. Removed in 47fa1ba |
| **Better algorithms on blst** (eaafa85): B checked inside an affine Miller loop, endomorphism weights, cached tables for the public inputs | 439 to 448 µs against 584 to 589 at a8466f4, in three alternating runs: a ratio of 0.207 to 0.210 |

The three parts of eaafa85 were not recorded one by one. Poseidon took 11% of a saturated machine and got a portable kernel too
(6d34e49), which was not timed alone. With both, and the other changes since a8466f4, one machine offered 3,000/s settled 2,591 to
2,787/s against 1,989 to 2,211/s on a contended host, and 2,890 to 3,000/s on a quiet one.
