# Versions of blocks, outputs and connections

## Problem

Signed tags and shorter certificates change values that digests cover, and the first release had no version but one leading byte,
which every digest and address contains. Its peers stated no version at all.

## Options

| Option | Finding |
|---|---|
| Increase the leading byte | Changes every digest, signature and address. Rejected without a trial |
| A second type for each changed value | An output is inside transactions, bodies, reports and compact blocks, so each would double. Rejected without a trial |
| **One type with a self-describing encoding** | A commitment has a spare top bit, the summary has spare discriminants, and `committee_version` a spare byte. Old bytes decode and encode unchanged. **Chosen** |

Wallets always create signed outputs. Choosing the format by the anchor's version would let a new wallet pay on an old network, but
block 0 has version 1 on new networks too, and the handshake already refuses an old gateway.

A request without the version header is refused only by the six methods whose responses changed. Refusing all would also have broken
scripts that read the network file or submit.

Nodes compare versions in the first encrypted frame. Putting the version into the handshake's namespace is shorter, but a mismatch
would look like a bad signature, and no log line could name the cause.

## Signed tags

libsecp256k1 builds for wasm32 with clang, so all targets share one implementation. A test vector from the Python packages `ecdsa`
and `blake3` matches it. An output grows from 463 to 511 bytes.

| Operation | Time |
|---|---|
| Sign a tag | 39 to 40 µs |
| Recover a lookup key | 32 to 33 µs |
| Derive a lookup key | 34 µs |

`cargo run --release --example format_costs` printed these: the shortest of 200 runs, twice, on a 32-core machine with a load average of 65.

## One captured shard

A shard committee could certify a false output count, or withdraw the whole private pool. The zone accepted both, and the root then
refused the zone permanently. Zones now check the counts, and the root accepts a negative pool: the withdrawal is final on its shard
before the root sees it, so the refusal protected no one.

Zones also recompute the batch's tree root, because light wallets verify every table row against it, so one false root would fail
the syncs of all shards. That costs 0.17 ms for 40 outputs and 13 ms for 4,096, in the same runs.
