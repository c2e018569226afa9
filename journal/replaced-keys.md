# Refusing replaced keys

[certificates.md](certificates.md) describes the design that followed this one.

## Problem

A certificate carries only the key changes that its signers need, and verified from the genesis alone. So 7 leaked keys of one old
committee could certify any height for every parent, child, gateway, wallet and audit.

## Options

| Option | Finding |
|---|---|
| Refuse an old key from its change's first view | The first guess, and useless alone: the forger signs the view too, and a parent stores no view of its child |
| Keep each child's committee version in the parent's state | Changes the state digest of released history that holds a key change, and splits a committee during a rolling upgrade |
| Refuse every old key that the network file lists | A stolen key may have signed real certificates during the rolling restart. A new gateway or audit would stop at such a block for good |
| **Remember the lowest height at which a verified certificate carried the change** | Heights are what verifiers order by. Old blocks stay valid. **Chosen** |

The knowledge is local, so it cannot be a rule of block execution. A node applies it where it applies its clock: to what it accepts,
and before its notarize vote. A forged report then needs 7 voters of which none has seen the change.

A change is carried only once its new key signs. A chain needs 7 signers, so at most 3 replaced seats can stay unseen, and with 3
Byzantine members that is 6 keys. The network file adds a weaker rule that real history cannot break: at most 3 replaced signers.

The first tracker recorded every change that a certificate carried, on the wrong assumption that the list is as nodes build it. The
signatures do not cover the list. Anyone could append an approved but unapplied change of a seat that had not signed, and the verifier
then refused that seat's active key for good. It now records only the changes up to the last one whose key has signed. Rejecting such a
certificate instead would have changed block execution, which verifies certificates too.

What is left is the long-range attack of any such chain, on a verifier whose position is before the change. Verifying backwards from
a current certificate would close it, but a restoring wallet could then show nothing until it had read everything.

## Peers

A shard sees certificates of the root and never of its zone, so committees announce their changes. A new channel or delivery message
would make released nodes close the connection or ban the sender; they ignore other committees on the recovery channel, so it goes there.
Four announcers are required beside the approvals, because one node could otherwise publish a proposal that the operators approved and
then abandoned, and every real certificate with the next change would conflict with it.

Addresses are not announced. Connections are accepted by key from any address, and the moved node dials.
