# The browser prover

## Problem

Compiled to WebAssembly, the native prover took 7.4 s on one thread and 2.0 s on four. The target is 1.2 s on 4 cores, within
500 MiB for the whole wallet. All figures are real proofs in headless Chromium on a shared AMD EPYC, where the same code varied by
a factor of 2 or more. No phone was measured.

## Arithmetic

WebAssembly has no 128-bit product. In a prototype, a base field product took 335 to 392 ns in blst and 81 to 103 ns on 30-bit
limbs. The prover uses signed 30-bit limbs for the point additions and for the FFTs; these two were not timed separately.

With the product and its reduction in separate functions, a proof took 2,511 ms on one thread. With both in one function it took
2,410 ms (interleaved; the sum of each step's fastest of three runs). Products and reductions were about 70% of a profile in Node.js.
Floating-point SIMD limbs, GLV and WebGPU were not built.

## Workers and memory

Shared memory needs unstable compiler flags and two headers from the host, so the workers share none. One worker
cuts the proof into segments of a few MiB of points. The others hold one segment at a time and take its windows from a queue.

| How a segment reaches a worker; the renderer's peak in MiB, without the wallet | 10 `pay` proofs | 3 `sweep` proofs |
|---|---|---|
| A message copies it, and `ArrayBuffer.transfer(0)` detaches the copy | 477 | 566 |
| A copy is transferred, and then detached | 771 | 682 |
| One reused buffer passes from worker to worker, and the key is a `Blob` (kept) | 297 | 389 |

The wrong guess was that detaching a buffer frees it at once.

That first design kept the key in the primary worker, and the whole wallet peaked at 603 MiB in a sweep. A script that made 7 payments
and then one of the sweep shape showed where. Each row is one run, in MiB; about 135 of each figure are Chromium's own mapped files.

| Cumulative change | Key loaded | 3 payments | 4 more by camera | Sweep |
|---|---|---|---|---|
| None | 342 | 390 | 499 | 713 |
| The download is hashed as it arrives, and each worker reads its points from the key's `Blob` through one buffer. The camera's decoder reuses its buffers | 296 | 367 | 456 | 525 |
| The decoder is not cleared after a scan, and Playwright no longer makes the renderer keep each response | 296 | 351 | 378 | 378 |

The last row mixes a fix with a correction of the measurement, so the earlier rows overstate what a member's browser needs. Clearing the decoder
had committed its buffers for the largest possible frame.

The full benchmark then peaked at 389 MiB in 50 payments and 401 MiB in their merge. Segments were therefore cut from 5 to 3 MiB. With all
changes the prover alone needs 241 MiB for `pay` and 300 MiB for `sweep`, instead of 297 and 389. The whole wallet was not measured again.

The time of the new design is not established. On cores that other work saturated, 30 proofs took 0.70 to 3.7 s and snarkjs 4.8 to 7.1 s. On one
core a proof took 2.1 to 3.1 s. The table below is that of the first design.

## Workers in Firefox

The wallet's worker first started the prover's workers itself. On a loaded machine Firefox 153 then stopped running it in 3 of 15 restores,
after it had requested one or two of the four scripts. The cause within Firefox is unknown. The page now starts all workers and hands over
their ports, and 15 of 15 restores passed.

## Result

One round of the benchmark of `scripts/benchmark-web-prover`, at a load average of 27 on 32 cores.

| Prover | Cores | Median and range, s |
|---|---|---|
| `pay`, 10 proofs; the first is the slowest | 4 | 0.71 (0.58 to 0.91) |
| snarkjs 0.7.6 on the same constraints, 3 proofs | 4 | 5.83 (5.71 to 5.90) |
| `pay`, 3 proofs | 1 | 3.31 (3.17 to 3.97) |
| `payout`, 3 proofs | 4 | 1.08 (1.02 to 1.41) |
| `sweep`, 3 proofs | 4 | 2.74 (2.70 to 3.21) |

At a load average of 60, the median of `pay` was 1.72 s. The native prover shares the same steps. A test with two proofs on its portable
backend ran 24.77 billion instructions before the change and 24.76 billion after it.

The wallet proves the whole payment while it shows the confirmation. Summing a draft's assignment in advance, which left 0.43 of
0.83 s in the prototype, was therefore not built.
