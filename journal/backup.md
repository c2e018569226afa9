# Backup and restore

## Problem

The committees and gateways held the only copies of the ledger. An operator's error or an attack that reaches every machine ended the currency.

## Options

| Option | Verdict |
|---|---|
| Copy the data directories | The copies of 73 chains are from different moments. A shard that has minted a seal which the root's copy lacks refuses the root's record, so the network cannot restart |
| Back up what the audit has executed | It has every state already. But the backup would lag with the proof verification, and stop at a violation, when it is needed most |
| Use the `history` directory as the format | Its logs grow and its ranges are rewritten, so a copy to object storage is not a set of complete files |
| **Immutable increments with a consistent cut, and snapshots by replay** | Built |

## Decisions

- **The recorder executes nothing.** It verifies certificates and links, and reads citations from the blocks. A snapshot is the restore's own
  code followed by a dump, on another thread, so each snapshot also rehearses a restore.
- **Frames, not segments.** A node's head needs the certificate of that very block. A segment has only its last one, and the ends of the segments
  of busy chains almost never form a cut: each cites a block after another's end. Frames keep every certificate.
- **The cut is found by lowering.** All downloaded blocks are stored, and each chain steps back from its tip until it cites nothing after another's.
  Views count too, because a record must keep the view of each cited certificate, which can be that of a later block.
- **An increment names its predecessor.** After a recovery record the backup continues from an earlier increment. A new directory would
  leave the network without a backup for as long as a full download takes. The record is learned from the citing chains too, because the new
  branch can be shorter than the stored one while they already cite it.
- **`recovery network` runs the existing steps.** By hand, 73 chains need 73 proposals, 511 signatures and 73 applications in a fixed order.

## What failed

The first interval was 5 s. On a machine with a load average of 200 on 32 cores, the backup's age then reached 10.2 s. It is now 3 s.

A restarted recorder first knew only the restore points. If a stalled chain's tip was later, it could never become one, and held back every chain
that cited it. The manifest now says whether a tip has its own certificate.

## Not done

Old increments are neither pruned nor merged. A year has 10 million of them, and a restore opens each twice.
