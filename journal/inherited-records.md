# A recovery must not forget an acceptance

## The problem

A record abandons blocks, and the chain that cites them accepts it in a block. That block is not yet cited itself, so a second recovery
can undo it. The chain then takes the abandoned branch from any node that still holds it. This was known by reasoning for the root's
record. Tests of the production nodes showed it for all three tiers:

| First recovery | Then loses its acceptance | Result before the fix |
|---|---|---|
| The root | A shard and its zone | The shard minted the abandoned seal of view 69 |
| A shard | Its zone | The zone cited the abandoned block of view 57 |
| A zone | The root | The root cited the abandoned block of view 51 |

The last two need only two recoveries, and were not known.

## Options

| Option | Result |
|---|---|
| Wait until the acceptance is cited all around the cycle of shard, zone and root | Impossible: the stopped chain is part of that cycle |
| The root's record pins the zones' heights in its block | Two runs of `apply` see different heights, so the signers would certify two blocks in one view |
| The new branch is mintable only once it cites every acceptance | Safe, but the shard still mints the abandoned seal, and the root must then give up its new branch |
| After its own record, a shard mints only a seal that shows that record | Needs no knowledge of the root's record. But the *base* may be a notarized block that has minted the abandoned seal, and a zone with the same rule would wait for its shard while that waits for the zone |
| **A record inherits the applied records of other chains** | **Chosen** (rule RESTART-3). The base is checked like any block that accepts a record, and no chain waits for another |

A zone requires only a record that it has inherited from the root, and not one that some shard has accepted. That one may never be
applied, because another shard has minted a later seal, and that shard could then not recover.

## What remained

No ledger made a zone inherit its shard's record. [root-resumes-first.md](root-resumes-first.md) closes that, and moves all checks to the root.

## Details as of release 0.4.0

A later recovery can undo the block that accepted this record. The later record therefore *inherits* this one, and its first block
accepts it again (rule RESTART-3). `propose` finds the records to inherit by itself.

| Later recovery | Inherits | Enforced by |
|---|---|---|
| A shard or a zone | The root's last record | The root's ledger |
| A zone | The last record of each of its shards that the root has accepted | The root's ledger |
| The root | The last record of each zone and shard | The signers' nodes, from the headers and records that show its acceptance |

So accepting a `silent` source can give up only blocks of the recovered chain, and never one on which another chain relies.
