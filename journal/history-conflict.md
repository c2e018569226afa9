# A wallet after its blocks are undone

## Problem

A recovery record can abandon a block that a wallet has verified. The wallet then named the conflict as one more gateway failure, and
every fallback for unreachable gateways still printed the stored state: the undone payment was `settled` and `final`.

## Options

| Option | Result |
|---|---|
| Mark each answer as stale after a conflict | Rejected. About 20 calls read the store, and a final answer does not wait for a fence |
| Roll back and scan again in place | Rejected. Feed cursors, invoices that were shown as paid and unfinished orders would change without anyone noticing |
| Store the conflict at the first conflicting certificate | Rejected. Abandoned blocks keep valid certificates, so one gateway that replays them would stop every wallet on the new branch |
| **Store it once a record or a fence confirms it, and check it at the start of every database transaction** | Chosen. No reader can omit the check, which costs one query of an empty table |

## What the tests found

- A light wallet on the new branch did not know the record until its first verified checkpoint, so a replayed block ended its command
  with `history_conflict`. Reading the cursor now adopts the record in its header.
- A gateway could also *cause* a true conflict. A payer fetches no fence, and took the highest claimed tip, which can be abandoned. A scan
  wallet whose cursor is over 10 epochs old now fetches its fence before the scan instead of after it. A light wallet already compared an
  old checkpoint with those of other gateways, but by height; it now compares views.
- A block that is lower and dated later than the cursor proves nothing, because a clock correction also produces one. It only triggers
  the fence.
- Comparing every fence with the cursor needed a read of the database before each fence. The comparison now runs only after a conflict.

## What remains

A wallet that reaches only a gateway with abandoned blocks cannot tell them from those of a stalled shard. It is `stale`, applies them,
and stores the conflict when it reaches another gateway.
