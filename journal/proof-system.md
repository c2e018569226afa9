# Proof system and circuit

## Problem

Ten nodes verify each of 20,000 transfers a second, and the proof is stored forever. Verification time and proof size therefore
come first, then proving time, which the payer waits for.

## Options

One core of an AMD EPYC (family 26), shared with other work; ranges are the medians of several runs. The Groth16 rows used a
stand-in circuit of 70 Poseidon hashes.

| Option | Prove, s | Batch verify, ms | Proof bytes | Trusted setup |
|---|---|---|---|---|
| Halo 2, as the `orchard` crate | 3.9 to 4.7 | 1.7 to 2.5 | 7,264 | no |
| `sapling-crypto`, one Groth16 proof for each spend and output | 12.5 to 18.5 | 4.2 to 5.7 | 768 | yes |
| Groth16, arkworks, BN254 | 1.4 to 2.0 | 0.55 to 0.67 | 128 | yes |
| Groth16, arkworks, BLS12-381 | 2.0 to 3.3 | 0.73 to 1.23 | 192 | yes |
| **Groth16, BLS12-381, verified with blst** | 2.3 to 3.3 | 0.47 | 192 | yes |

We chose the last. BN254 has a lower security level and was no faster to verify. The price is a [ceremony](ceremony.md) for each
change of the circuit.

The plan was to use the `groth16` crate's setup and prover. Its setup took 12 to 16 s of CPU for the smallest of three circuits,
and every devnet runs a setup. Its prover took 3.4 s on the real circuit. We wrote both ([prover-speed.md](prover-speed.md)), and the
crate is the test oracle: from the same secrets it must derive the same key, point for point.

## The circuit

Hashes are 95% of the constraints, so the choices are mostly about which hashes are needed.

| Choice | Effect |
|---|---|
| Outputs do not open `H(owner, refund_owner, blinding)` | 294 fewer constraints an output. `payout` has 30,387 and fits 2^15; it would have 35,091 and need 2^16 |
| A path level is `prod(child - node) = 0` over 4 free children | 3 constraints and no selector, against 5 with two position bits. Nothing uses the position, because `rho` makes notes unique |
| `value * (root - local_root) * (root - receipt_root) = 0` | Replaces a tree selector and a dummy flag. No flag can disagree with the value |
| A dummy obeys the spend rule under a made-up leaf | The spend rule needs no enable bit |
| The S-boxes of constant inputs are skipped | 3 to 12 constraints a hash |
| The gadget reads its linear layers off the native permutation, by probing it with unit vectors | One implementation of Poseidon, so the two cannot drift apart |

`sweep` cannot fit 2^16: its 8 inputs need 248 hashes, or 73,000 constraints, and `pay` cannot fit 2^14 for the same reason. A
domain of 3 * 2^15 would remove about 9% of the `sweep` prover's additions, by count. We kept powers of 2, which the oracle needs.

## Testing for missing constraints

Changing one variable at a time is a weak test. A variable whose defining constraint is missing still occurs in the next
constraint, so the mutation is caught and the hole is not. A second test therefore counts the variables that no constraint defines
as a product of earlier ones, and compares that with the number of free choices. Both tests have a case in which a constraint is
removed and must be noticed.

The mutation test shaped one constraint. The inverse that shows `S != note.shard` is free when the note is accepted, which is
harmless, but an exception list would hide real cases. `accepted * inverse = 0` fixes it for one constraint an input.

The witness type has `u64` values and so cannot express an overflow or a non-boolean bit. The circuit reads an intermediate form
in which every free choice is a field element, and the tests edit that.
