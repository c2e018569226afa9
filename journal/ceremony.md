# Setup ceremony

## Problem

Whoever knows the Groth16 secrets can create money unseen, so a production network needs a multi-party setup that anyone can
verify. The largest circuit has a domain of 2^17.

## Options

| Option | Finding |
|---|---|
| The crates `powersoftau`, `phase2` and `filecoin-phase2` | Last released in 2017, 2018 and 2020, for curve libraries that we do not use. Not tested |
| `snarkjs` or gnark | Operators would need a second toolchain, and we a converter for circuits and keys. Not tested |
| **Our own, in `crates/proof/src/ceremony`** | It reuses the prover's MSM and FFT |

The test oracle is the single-party setup: the ceremony's keys must equal its keys for the product of all contributors' secrets.
That setup is in turn compared with the `groth16` crate.

## Choices

- **Only the latest parameters are kept.** The records of the contributions fix the secrets, and the secrets fix every point, so
  earlier parameters prove nothing more. A contribution adds 282 bytes with a 2-byte name, and not 38 or 72 MB, and verification
  does not grow with the number of contributors.
- **Schnorr proofs over the previous running point.** One proof shows knowledge of the secret, links it to the previous product
  and binds the order. It needs no pairing and no hash to the curve.
- **Verification does not repeat the derivation.** Deriving the keys from the powers takes FFTs of curve points: the whole step
  took 1,233 CPU seconds. A verifier instead takes one random combination of all variables, interpolates it with FFTs of scalars,
  and compares MSMs. Finalizing a transcript, with the decoding of its 1.2 million points, took 130 CPU seconds.
- **Ending phase 1 is its own command.** If the first contribution to phase 2 did it, that contributor would pay those 1,233
  seconds and decide alone that phase 1 is over.
- **No random beacon.** The last contributor can retry and so bias the parameters, but does not learn the others' secrets. We rely
  on that being enough for Groth16, and have not had it reviewed.

## What a transcript cannot show

A transcript that was rolled back, or started again by one party under several names, is valid. No check inside the file can tell.
Each contribution therefore has a receipt, which its contributor passes to `verify`, and the genesis pins the last one.

## Measured

One ceremony with 2 contributions in each phase, on the real circuits, took 1,964 CPU seconds in all, and its keys proved and
verified a transaction of each shape. The test suite uses circuits of at most 13 constraints.

Decoding checks each point with blst. The IFMA kernel's decoder would be several times faster for G1, but it rejects the
identity, which a query may hold, and a ceremony runs once.

## Details as of release 0.4.0

| Change | What rejects it |
|---|---|
| A contribution is modified, reordered, repeated, or dropped from the middle | Its successor's Schnorr proof, or its own, which covers the digest of all earlier contributions |
| A contribution cancels earlier secrets, or has the secret 0 | The Schnorr proof of knowledge, and the ban on the identity |
| A power or a key point is modified, or a record is dropped without its effect | Pairing checks of random combinations of all points against the records |
| A key is derived from another circuit | The same checks, against the constraints of this build |
| A point is non-canonical or outside its subgroup | Decoding |
| The transcript is rolled back to an earlier one, or started again | **Only `--receipt` and `--network`**: that transcript is valid by itself |
